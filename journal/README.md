# Journal

Each file has a problem, the options tried with their numbers, and the choice. A replaced design links to its successor at the top.
[Untraced leads](untraced-leads.md) lists what was seen and not explained.

## Decisions

- [Ablations: what each mechanism gains by itself](decisions/ablations.md)
- [One state for each action](decisions/actions.md)
- [Admission: a ledger at the relay, reserved along the route](decisions/admission.md)
- [Making the 1/R bound checkable](decisions/adversaries.md)
- [The API certificate and local commands](decisions/api-certificate.md)
- [A backup hub for late decisions](decisions/backup-hub.md)
- [A second link for each station](decisions/backup-link.md)
- [The state of each bug of 0.5.0](decisions/bugs-of-0.5.0.md)
- [A busy host is not a slow link](decisions/busy-hosts.md)
- [The catalogue of actions and devices](decisions/catalogue.md)
- [Admission of calls](decisions/call-admission.md)
- [Ordinary cellular delay: swings, smooth jitter and idle modems](decisions/cellular-delay.md)
- [Actions at a centre](decisions/centre-actions.md)
- [Alarms at the centre: its own timer, and a history](decisions/centre-alarms.md)
- [What a centre may lack](decisions/centre-coverage.md)
- [The centre's database](decisions/centre-database.md)
- [Getting every decision to a control centre](decisions/centre-feed.md)
- [Wrong clocks](decisions/clocks.md)
- [Costs of single components](decisions/component-costs.md)
- [Congestion control and recovery from outages](decisions/congestion.md)
- [Checking promise 2 and execution](decisions/contract-check.md)
- [When a controller counts as connected](decisions/controller-liveness.md)
- [The controller](decisions/controller.md)
- [The daemon's hot path](decisions/daemon.md)
- [Links that are worse than planned](decisions/degraded-links.md)
- [Moving levels: routes and streaming links](decisions/dissemination.md)
- [Drain without abstentions](decisions/drain.md)
- [Early execution (`max_skew`)](decisions/early-execution.md)
- [Checking the equipment path against the devices' records](decisions/equipment-check.md)
- [What a protocol's driver has to do](decisions/equipment-driver.md)
- [Evidence from the equipment](decisions/equipment-evidence.md)
- [The event stream and the cost of the API](decisions/event-stream.md)
- [Execution splits](decisions/execution.md)
- [A wire format that later releases can extend](decisions/extensible-wire.md)
- [Failover](decisions/failover.md)
- [Judging each decision by its own faults](decisions/fault-scope.md)
- [Whom a node compares its fleet file with, and when it has caught up](decisions/fleet-catch-up.md)
- [Measurements of 0.1.0](decisions/first-measurements.md)
- [Flaky tests](decisions/flaky-tests.md)
- [The final figures](decisions/final-figures.md)
- [Publishing signed fleet revisions](decisions/fleet-publishing.md)
- [Recording and checking a run](decisions/history-check.md)
- [Names, addresses and the service unit](decisions/hosts.md)
- [The IEC 104 driver](decisions/iec104-driver.md)
- [Times of the commands, the API and the page](decisions/interface-times.md)
- [Faults known from other software](decisions/known-faults.md)
- [Speed for the decisions that are late](decisions/late-decisions.md)
- [Level encoding](decisions/level-encoding.md)
- [The safety of the level schedule](decisions/level-schedule-safety.md)
- [How much slack the level schedule gets](decisions/level-schedule.md)
- [Bounds on cells and the catalogue, and an undecodable summary](decisions/loose-bounds.md)
- [Decisions and idempotency keys after a lost disk](decisions/lost-keys.md)
- [A manual by reader and task](decisions/manual.md)
- [Runs on many machines](decisions/many-machines.md)
- [A member's CPU time, memory and flash](decisions/member-cpu.md)
- [A station's resident memory](decisions/memory.md)
- [The bytes of offers and invitations](decisions/offer-bytes.md)
- [An action switches at most once](decisions/once.md)
- [One planner, and estimates that recover](decisions/one-planner.md)
- [Which routes earn their code](decisions/one-route.md)
- [Serving a delayed tower from outside](decisions/outside-relay.md)
- [Verifying a pause once for each peer](decisions/pause-verification.md)
- [Shared periods for decisions with time to spare](decisions/periods.md)
- [Planning and admission](decisions/planner.md)
- [Keeping predicted_go true under loss](decisions/prediction-feedback.md)
- [Predicting the time of a level](decisions/prediction.md)
- [An independent check of the promises](decisions/promise-check.md)
- [The proxy and the runner](decisions/proxy.md)
- [Traffic of reconciliation](decisions/reconciliation-traffic.md)
- [One owner of each record](decisions/record-owner.md)
- [Recovery and reconciliation](decisions/recovery.md)
- [Splitting the relay, the link state and the timers](decisions/relay-structure.md)
- [Resolving an incident](decisions/resolution.md)
- [When relays report through a root](decisions/root.md)
- [One layer for control messages](decisions/rpc-layer.md)
- [2,000 stations on 32 cores](decisions/saturated-machine.md)
- [Refusals that the members save](decisions/saved-refusals.md)
- [The centre's IEC 104 server](decisions/scada.md)
- [One scheduler for a station's bottleneck](decisions/scheduler.md)
- [Exit codes, waiting and alerts](decisions/scripts-and-alerts.md)
- [Sessions](decisions/sessions.md)
- [The simulator's scheduler](decisions/simulator.md)
- [Actions at a station](decisions/station-actions.md)
- [One storage layer under the archive and the centre's database](decisions/storage-layer.md)
- [Keeping history whole: retention, names, a full disk and migration](decisions/store-history.md)
- [Telling a torn write from damage](decisions/store-log-damage.md)
- [The store: a small log in front of pebble](decisions/store.md)
- [A storm on the centre's page](decisions/storm-view.md)
- [What to merge, split and delete next](decisions/structure.md)
- [The cost and the drivers of the tests](decisions/test-suite.md)
- [Where the time goes at 20,000 stations](decisions/time-breakdown.md)
- [Faults that a station cannot detect](decisions/undetectable-faults.md)
- [An independent check of upgrades](decisions/upgrade-check.md)
- [Wired relays own the cells](decisions/wired-cells.md)
- [Plans, reservations and pacing for wired cells](decisions/wired-plans.md)
- [One process for many towers](decisions/wired-relay-process.md)

## Bugs

A file is named for its symptom.

| Directory | Subject |
|---|---|
| [actions](bugs/actions) | Repeats, retries, keys and cancellations |
| [centre](bugs/centre) | The control centre's records, alarms and page |
| [clocks](bugs/clocks) | Clocks, pauses and reboots |
| [controller](bugs/controller) | The controller and its equipment |
| [interfaces](bugs/interfaces) | The API, the client, commands and files |
| [network](bugs/network) | Links, relays, plans and admission |
| [station](bugs/station) | A station's outcomes, results and restarts |
| [storage](bugs/storage) | Disks, recovery and exports |
| [testbed](bugs/testbed) | The simulator, the runner and the checker |
