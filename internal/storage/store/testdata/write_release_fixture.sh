#!/bin/bash
# Usage: write_release_fixture.sh GONOGO FORMAT
# Runs a released build as a local fleet, and writes releaseFORMAT.zip: the data directory of station s0000, DECISIONS with
# a name and an ID on each line, and EXPORT, the history as that build showed it. Each decision exists once in the archive
# and once in the log.
set -euo pipefail
gonogo=$1 format=$2 output=$PWD/release$2.zip
export GONOGO_TESTBED=$(mktemp -d)/fleet
export GONOGO_TOKEN_FILE=$GONOGO_TESTBED/api.token
"$gonogo" fleet up --dir "$GONOGO_TESTBED" --set fleet.stations=4 >/dev/null &
fleet_process=$!
trap 'kill $fleet_process; wait; rm -r "$(dirname "$GONOGO_TESTBED")"' EXIT

run_at() { "$gonogo" "${@:2}" --config "$GONOGO_TESTBED/stations/s000$1/node.yaml"; }
wait_until_ready() { until run_at "$1" status >/dev/null 2>&1; do sleep 1; done; }
# open_decision NAME STATION ARGUMENT... sets id.
open_decision() {
  id=$(run_at "$2" propose "${@:3}" --rounds 10 --deadline 30s --no-wait --json | jq -r .id)
  echo "$stage/$1 $id" >>"$GONOGO_TESTBED/DECISIONS"
}
open_vetoed() { open_decision "$@" --vote no && sleep 3; }
vote_yes() { for station; do until run_at "$station" vote "$id" yes >/dev/null 2>&1; do sleep 0.1; done; done; }

all=s0000,s0001,s0002
for stage in archive log; do
  for station in 0 1 2 3; do wait_until_ready $station; done
  open_decision own_key 0 "$stage own" -m $all --idempotency-key "$stage-own" --vote yes && vote_yes 1 2
  open_decision other_key 1 "$stage other" -m $all --idempotency-key "$stage-other" --vote yes && vote_yes 0 2
  open_vetoed pair 1 "$stage pair" -m s0000,s0001
  if ((format >= 2)); then
    open_vetoed first 0 "$stage first" -m $all --idempotency-key "$stage-first"
    open_vetoed second 0 "$stage second" -m $all --idempotency-key "$stage-second" --retry-of "$id"
    open_vetoed third 0 "$stage third" -m $all --idempotency-key "$stage-third" --retry-of "$id"
    open_decision cancelled 0 "$stage cancelled" -m $all --vote yes
    run_at 0 cancel "$id" --note "crew on the line" >/dev/null
  fi
  if ((format >= 4)); then
    open_vetoed cancelled_later 0 "$stage cancelled later" -m $all
    run_at 0 cancel "$id" >/dev/null
    open_vetoed before_left_out 1 "$stage left out" -m $all --idempotency-key "$stage-left-out"
    open_decision left_out 1 "$stage left out" -m s0001,s0002 --retry-of "$id" --vote yes && vote_yes 2
  fi
  sleep 45
  # A station archives its finished decisions soon after its start.
  if [ $stage = archive ]; then "$gonogo" fleet kill s0000 && "$gonogo" fleet restart s0000 && sleep 5; fi
done
run_at 0 export --format jsonl >"$GONOGO_TESTBED/EXPORT"
"$gonogo" fleet kill s0000
rm -f "$output"
cd "$GONOGO_TESTBED/stations/s0000/data"
python3 -m zipfile --create "$output" ./* "$GONOGO_TESTBED"/{DECISIONS,EXPORT}
