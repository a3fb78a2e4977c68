# Functions for a benchmark that operates on a local cluster while a workload runs. Sourced by bin/growth-benchmark and
# bin/backup-benchmark. STORE_TIMEOUT_RATE (0.005) is the fraction of store writes that time out, and BASE_PORT (7400) the first of
# 200 ports. The generator has SETUP_SECONDS (20) to create queues and workers, and WARMUP_SECONDS (30) of load follow.
# shellcheck shell=bash

fenceq=$(dirname "$0")/fenceq
base_port=${BASE_PORT:-7400}
warmup_seconds=${WARMUP_SECONDS:-30}

remove_cluster() {
  [ $? = 0 ] || tail -n 3 "$work_directory"/*.log >&2 || true
  { jobs -p | xargs -r kill -KILL && wait; } 2>/dev/null || true
  "$fenceq" cluster down --data-dir "$data_directory" >/dev/null
  rm -rf "$work_directory"
}

# Starts 3 brokers and 3 replicas. They and the script's background jobs end when it exits.
start_cluster() {
  work_directory=$(mktemp -d)
  data_directory=$work_directory/cluster
  report_file=$work_directory/report.json
  trap remove_cluster EXIT
  "$fenceq" cluster up --detach --data-dir "$data_directory" --base-port "$base_port" \
    --store-timeout-rate "${STORE_TIMEOUT_RATE:-0.005}" >/dev/null
}

# Starts the workload $1 for $2 measured seconds, with the further arguments as options. Sets start_time and generator_pid.
start_generator() {
  start_time=$((EPOCHSECONDS + ${SETUP_SECONDS:-20}))
  "$fenceq" bench --data-dir "$data_directory" --workload "$1" --start-at "$start_time" --warmup-seconds "$warmup_seconds" \
    --seconds "$2" --report "$report_file" "${@:3}" >"$work_directory/generator.log" 2>&1 &
  generator_pid=$!
}

# Prints the index of the current second in the report's timeline.
get_second() { echo $((EPOCHSECONDS - start_time)); }

sleep_until_second() {
  while ((EPOCHSECONDS < start_time + $1)); do sleep 0.05; done
  kill -0 "$generator_pid"
}

# Waits for the generator, prints its latencies and its verdict, and returns its exit status.
wait_for_generator() {
  local status=0
  wait "$generator_pid" || status=$?
  grep -E '^(Dispatch latency|Send lag|fdatasync|Server CPU|PASSED|FAILED)' "$work_directory/generator.log"
  return "$status"
}
