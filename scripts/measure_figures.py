#!/usr/bin/env python3
"""Simulate the figures of docs/internals/benchmarks.md, print their tables and draw their plots.

    go build -o bin/gonogo ./cmd/gonogo
    scripts/measure_figures.py bin/gonogo tmp/figures [SECTION...]

A report that exists in the output directory is reused, so use a new directory for each build.
The plots need matplotlib. The exit code is 1 if a run breaks a promise or has a far-off prediction.
"""

import argparse
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean

REPOSITORY = Path(__file__).resolve().parent.parent

TWO_PHASE = " --protocol two-phase"
NO_SKEW = " --set load.max_skew=0s"
NO_WIRED_RELAYS = " --set fleet.wired_relays=0"
BACKUP_LINKS = (" --set fleet.backup_towers=separate"
                " --set 'fleet.backup_links=[{class: cellular, delay: 30ms, jitter: 20ms, rate: 500kbit, nat_timeout: 60s}]'")
STORM = "scenarios/large/storm-wired.yaml"
STEADY_FAULTS = "steady-faults --set fleet.wired_relays=4"

ROUNDS = (10, 25, 50, 100)
# Each curve has its options, colour and line style.
RISK_CURVES = {
    "Field relays": ("", "C1", "--"),
    "Field relays, max_skew 2 s": (" --set load.max_skew=2s", "C1", "-"),
    "Wired relays": (" --set fleet.wired_relays=2", "C0", "--"),
    "Wired relays, max_skew 2 s": (" --set fleet.wired_relays=2 --set load.max_skew=2s", "C0", "-"),
}
RISK_TWO_PHASE = "small --set fleet.wired_relays=2" + TWO_PHASE
DARK_TOWER_COUNTS, TOWER_COUNT = (1, 2, 4, 6), 20
DARK_CURVES = {"One link": ("", "C1"), "Backup links": (BACKUP_LINKS, "C0")}


def format_risk_case(options, rounds):
    return f"small --set load.deadline=null --set load.rounds={rounds}{options}"


def format_dark_case(options, count):
    return f"scenarios/large/dark-towers.yaml --set faults.0.count={count}{options}"


def add_two_phase(*cases):
    return [case + protocol for case in cases for protocol in ("", TWO_PHASE)]


# A case is the arguments of "gonogo sim", without the seed.
CASES_BY_SECTION = {
    "regional": add_two_phase("scenarios/large/regional-storm.yaml", "scenarios/large/regional-storm-backup.yaml"),
    "storm": [STORM, *add_two_phase(STORM + NO_SKEW), STORM + NO_WIRED_RELAYS, *add_two_phase(STORM + NO_WIRED_RELAYS + NO_SKEW)],
    "faults": [*add_two_phase("scenarios/large/hurricane.yaml", STEADY_FAULTS + " --set load.max_skew=2s"),
               STEADY_FAULTS + " --set load.execution=fixed" + TWO_PHASE],
    "risk": [format_risk_case(options, rounds) for options, *_ in RISK_CURVES.values() for rounds in ROUNDS] + [RISK_TWO_PHASE],
    "dark": add_two_phase(*(format_dark_case(options, count) for options, _ in DARK_CURVES.values() for count in DARK_TOWER_COUNTS)),
    "cost": ["scenarios/large/quiet-day.yaml", "everyday --set fleet.stations=200 --set fleet.towers=5 --set load.rate=1.4"],
}


def get_report_path(output_directory, case, seed):
    return output_directory / f"{hashlib.sha256(case.encode()).hexdigest()[:12]}-{seed}.json"


def simulate_case(executable, output_directory, case, seed, worker_count=1):
    """Return the report of one run. The summary and any violations are in a .txt file beside it."""
    path = get_report_path(output_directory, case, seed)
    if not path.exists():
        command = [executable, "sim", *shlex.split(case), f"--seed={seed}", f"--workers={worker_count}", f"--report={path}"]
        with path.with_suffix(".txt").open("w") as log:
            subprocess.run(command, cwd=REPOSITORY, stdout=log, stderr=log, check=False)
        if not path.exists():
            sys.exit(f"gonogo sim {case} --seed {seed} wrote no report; see {log.name}")
    return json.loads(path.read_text())


def format_range(values, decimals):
    low, high = (f"{value:.{decimals}f}" for value in (min(values), max(values)))
    return low if low == high else f"{low} to {high}"


def get_byte_rate(report, usage_key):
    """Return the bytes a second in both directions, or 0 if no node has that role."""
    usage = report.get(usage_key, {})
    return usage.get("bytes_sent_per_second", 0) + usage.get("bytes_received_per_second", 0)


def print_table(cases, reports_by_case):
    columns = {
        "GO %": (lambda r: 100 * r["go_rate"], 2),
        "Ceiling %": (lambda r: 100 * r["go_rate_ceiling"], 2),
        "Unaffected %": (lambda r: 100 * (r["go_rate_unaffected"] or 0), 2),
        "Mean wait s": (lambda r: r["wait_mean_s"], 1),
        "p99 s": (lambda r: r["wait_p99_s"], 1),
        "Exposure s": (lambda r: r["mean_exposure_s"], 1),
        "kB": (lambda r: r["wire_bytes_per_decision"] / 1000, 0),
        "Member B/s": (lambda r: get_byte_rate(r, "member_usage"), 0),
        "Relay B/s": (lambda r: get_byte_rate(r, "relay_usage"), 0),
        "Member syncs/s": (lambda r: r["member_usage"]["syncs_per_second"], 2),
    }
    totals = ("splits", "execution_splits", "silent_execution_splits", "admitted", "submitted", "violations")
    print("|", " | ".join(["Case", *columns, *totals]), "|")
    print("|---" * (1 + len(columns) + len(totals)) + "|")
    for case in cases:
        reports = reports_by_case[case]
        cells = [format_range([get_value(r) for r in reports], decimals) for get_value, decimals in columns.values()]
        print("|", " | ".join([f"`{case}`", *cells, *(f"{sum(r[key] for r in reports):,}" for key in totals)]), "|")
    print()


def draw_curve(axes, x_values, reports_by_point, key, scale=1, has_range=True, **style):
    """Draw the mean of key over the seeds, and with has_range a band from its lowest to its highest value."""
    samples = [[scale * report[key] for report in reports] for reports in reports_by_point]
    axes.plot(x_values, list(map(fmean, samples)), **style)
    if has_range:
        axes.fill_between(x_values, list(map(min, samples)), list(map(max, samples)), color=style["color"], alpha=0.15, linewidth=0)


def draw_risk_plot(axes, reports_by_case):
    for label, (options, color, line_style) in RISK_CURVES.items():
        points = [reports_by_case[format_risk_case(options, rounds)] for rounds in ROUNDS]
        draw_curve(axes, ROUNDS, points, "wait_mean_s", label=label, color=color, linestyle=line_style, marker="o")
    axes.axhline(fmean(r["wait_mean_s"] for r in reports_by_case[RISK_TWO_PHASE]), color="black", linestyle=":", label="Two-phase commit, no bound")
    axes.set_xticks(ROUNDS, [f"1/{rounds}" for rounds in ROUNDS])
    axes.set(title="Wait against risk (simulated)", xlabel="Bound on the probability of a split", ylabel="Mean wait (s)", ylim=(0, None))


def draw_dark_plot(axes, reports_by_case):
    shares = [100 * count / TOWER_COUNT for count in DARK_TOWER_COUNTS]
    for label, (options, color) in DARK_CURVES.items():
        points, two_phase_points = (
            [reports_by_case[format_dark_case(options, count) + protocol] for count in DARK_TOWER_COUNTS] for protocol in ("", TWO_PHASE))
        draw_curve(axes, shares, points, "go_rate", 100, label=f"{label}: gonogo", color=color, marker="o")
        draw_curve(axes, shares, points, "go_rate_ceiling", 100, False, label=f"{label}: ceiling", color=color, linestyle="--", linewidth=1)
        draw_curve(axes, shares, two_phase_points, "go_rate", 100, False, label=f"{label}: two-phase commit",
                   color=color, linestyle="", marker="s", markersize=10, fillstyle="none")
    axes.set(title="GO rate against dark towers (simulated)", xlabel="Dark towers (%)", ylabel="GO rate (%)", xticks=shares, ylim=(None, 102))


PLOTS_BY_SECTION = {"risk": ("wait-against-risk.svg", draw_risk_plot), "dark": ("go-against-dark-towers.svg", draw_dark_plot)}


def save_plot(path, draw_plot, reports_by_case):
    from matplotlib import figure, rcParams  # Only the plots need it.

    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "gonogo"})
    plot = figure.Figure(figsize=(7, 4), layout="tight")
    axes = plot.subplots()
    draw_plot(axes, reports_by_case)
    axes.grid(alpha=0.3)
    axes.legend(fontsize="small")
    plot.savefig(path, metadata={"Date": None, "Creator": None})


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("executable", type=lambda text: Path(text).resolve())
    parser.add_argument("output_directory", type=lambda text: Path(text).resolve())
    parser.add_argument("sections", nargs="*", metavar="SECTION", help=f"any of {', '.join(CASES_BY_SECTION)} (default: all)")
    parser.add_argument("--seeds", type=int, nargs="+", default=[13101, 13102, 13103])
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="simulations at once; a regional storm takes about 5 GB")
    arguments = parser.parse_args()
    sections = arguments.sections or list(CASES_BY_SECTION)
    if unknown_sections := set(sections) - set(CASES_BY_SECTION):
        parser.error(f"unknown SECTION {', '.join(sorted(unknown_sections))}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        futures_by_case = {
            case: [pool.submit(simulate_case, arguments.executable, arguments.output_directory, case, seed) for seed in arguments.seeds]
            for section in sections for case in CASES_BY_SECTION[section]
        }
    reports_by_case = {case: [future.result() for future in futures] for case, futures in futures_by_case.items()}
    for section in sections:
        print(f"## {section}\n")
        print_table(CASES_BY_SECTION[section], reports_by_case)
        if section in PLOTS_BY_SECTION:
            file_name, draw_plot = PLOTS_BY_SECTION[section]
            save_plot(arguments.output_directory / file_name, draw_plot, reports_by_case)
    failures = [
        f"gonogo sim {case} --seed {r['seed']}: {r['violations']} violations; prediction {r['prediction']}"
        for case, reports in reports_by_case.items() for r in reports if r["violations"] or r["prediction"]["far_off"]
    ]
    if failures:
        sys.exit("\n".join(failures))


if __name__ == "__main__":
    main()
