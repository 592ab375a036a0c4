# A station's resident memory

## Problem

A station's RSS was 39 MB against a target of 30 MB, with under 9 MB of it private. The executable's loaded segments are
31 MB, and nearly all of them were resident although a station runs a small part of the code.

## Measurements

Real processes: one idle station, 2 s after its start and after one metrics scrape, on ext4 on a Xeon virtual machine.
One run each; repeated builds and copies differ by about 1 MB. Figures are MiB, from `/proc/PID/status` and `smaps_rollup`.

| Executable | How the file was written | Peak RSS | File pages | Of those, in 2 MiB mappings |
|---|---|---|---|---|
| With cgo | By the linker | 36.9 | 30.0 | 20 |
| With cgo | `install` | 31.6 | 24.9 | 0 |
| With cgo | One `write` | 37.6 | 30.8 | 24 |
| **Static (chosen)** | `install` | 29.9 | 23.1 | 0 |
| Static | Evicted from the page cache, as after a boot | 28.7 | 22.7 | 0 |
| Static | One `write` | 35.7 | 29.2 | 26 |
| Static and stripped, as released | `install` | 28.4 | 22.8 | 0 |
| Static, without HTTP/2 | `install` | 27.9 | 22.3 | 0 |
| Static, the daemon alone | `install` | 21.5 | 16.3 | 0 |

- **Huge page-cache folios cost 6 MiB.** A file written in large blocks is cached in 2 MiB folios, and one fault maps a whole
  folio. This kernel did so for the cgo linker's output, which is where 39 MB came from.
- **The C library and cgo cost 2 MiB.** Release builds have neither.
- **The commands that a station never runs cost 7 MiB.** The likely cause, not measured separately, is that the kernel maps
  64 KiB around each fault, and package initialisers and type and function tables are spread over the whole file.

## Decision

Release one static executable, and report PSS beside RSS. In `gonogo demo`, with 32 stations of the static build, the largest
had 32.2 MB of RSS and 8.5 MB of PSS. So RSS under load still misses the target, by 2 MB.

A separate daemon executable would meet it. It was not built: users would have two programs to keep at one version, and
the pages saved are clean page cache, which the kernel can reclaim and which all stations of a test machine share.
