# A machine that resumed in time missed its window

**Found by.** An independent model's test of f96d07f.

**Symptom.** Seed 3903 of `TestRandomMachinePauseNeverExecutesOutsideWindow` failed and was not run. All random clock tests had K = 1 and a fixed time.

**Cause.** After a pause of 2.9 s on an idle link, the first probe came too late to prove and confirm the pause inside the window.

**Fix.** A further probe 2 s before the execution. That moves the boundary by 1 s: a longer pause that ends just before the execution can still give `missed`, and never a late switch.
Two in five seeds now run again, with each K and both kinds of execution. Seeds 100 to 1,099 of every random test broke no assertion about the product. In two, the opening call of the set-up was refused.

**Cost.** Simulated, seeds 1 to 3: bytes per decision within 0.4% in `small`, and from 2% fewer to 3% more in `mixed-faults`.

**Test.** Seeds 2034 and 3903 are regression seeds of that test.
