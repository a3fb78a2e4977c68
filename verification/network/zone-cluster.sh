# Functions for a cluster across three zones: hosts 0 to 2 of bin/delay-network are machines 1 to 3, each with a store node
# and a broker on default settings, and host 3 runs the clients. The nodes of machine 1 are 1-store, 1-broker0, 1-broker1...
# Sourced by bin/zone-benchmark and bin/failover-benchmark, which describe its environment variables, and by bin/region-benchmark.
# shellcheck shell=bash

network_tool=$(dirname "$0")/delay-network
fenceq=${FENCEQ:-$(dirname "$0")/fenceq}
network=${NETWORK:-z$$}
brokers_per_machine=${BROKERS_PER_MACHINE:-1}
declare -A pid_by_node=()

# Prints the client port of a machine's broker with the index $1. The next port is its peer port.
get_broker_port() { echo $((7400 + 2 * $1)); }

list_broker_addresses() {
  local index
  for ((index = 0; index < brokers_per_machine; index++)); do printf "10.89.0.%d:$(get_broker_port $index)\n" 1 2 3; done
}

run_client() { "$network_tool" run "$network" 3 ${GENERATOR_CPUS:+taskset -c "$GENERATOR_CPUS"} "$@"; }

# Prints the CPUs of the host $1, or nothing if it may use all.
get_host_cpus() {
  local cpus
  read -ra cpus <<<"${MACHINE_CPUS:-}"
  echo "${cpus[$1]:-${SERVER_CPUS:-}}"
}

# Starts the node $1 on the host $2, with the further arguments as its command.
start_process() {
  local cpus java_options=${FENCEQ_JAVA_OPTIONS:-}
  cpus=$(get_host_cpus "$2")
  # The brokers share this machine's memory, so they have the heap limit of a local cluster's.
  if [[ $3 == broker ]]; then java_options="-XX:ErgoHeapSizeLimit=3072m $java_options"; fi
  FENCEQ_JAVA_OPTIONS=$java_options "$network_tool" run "$network" "$2" ${cpus:+taskset -c "$cpus"} "$fenceq" "${@:3}" \
    --allow-insecure-network-access >>"$data_directory/$1.log" 2>&1 &
  pid_by_node[$1]=$!
  disown
}

start_node() {
  local machine=${1%-*} arguments
  if [[ $1 == *-store ]]; then
    arguments=(store --name "m$machine" --data-dir "$data_directory/m$machine" --store-timeout-rate "${STORE_TIMEOUT_RATE:-0}"
      --nodes "m1=10.89.0.1:7500,m2=10.89.0.2:7500,m3=10.89.0.3:7500")
  else
    local index=${1#*-broker} name=m$machine port
    port=$(get_broker_port "$index")
    if ((index > 0)); then name+=-$index; fi
    # shellcheck disable=SC2206 # BROKER_OPTIONS is a list of words.
    arguments=(broker --name "$name" --store "10.89.0.1:7500,10.89.0.2:7500,10.89.0.3:7500"
      --listen "10.89.0.$machine:$port" --peer-listen "10.89.0.$machine:$((port + 1))" ${BROKER_OPTIONS:-})
  fi
  start_process "$1" $((machine - 1)) "${arguments[@]}"
}

remove_cluster() {
  [ $? = 0 ] || tail -n 5 "$data_directory"/*.log >&2 || true
  kill -KILL "${pid_by_node[@]}" 2>/dev/null || true
  ip netns pids "$network-3" | xargs -r kill -KILL || true
  "$network_tool" down "$network"
  for pid in "${pid_by_node[@]}"; do tail --pid "$pid" -s 0.1 -f /dev/null; done
  if [[ ${LOG_DIRECTORY:-} ]]; then install -D -m 644 -t "$LOG_DIRECTORY" "$data_directory"/*.log; fi
  rm -rf "$data_directory"
}

# Creates four hosts with a round trip of $1 milliseconds. They and their nodes are removed when the script exits.
create_network() {
  "$fenceq" --version >/dev/null
  "$network_tool" up "$network" 4 $((1000 * $1))
  data_directory=$(mktemp -d)
  trap remove_cluster EXIT
}

# Initializes the store, and waits until the brokers at the arguments' addresses are ready.
initialize_cluster() {
  local address
  run_client "$fenceq" store init --address 10.89.0.1:7500 >/dev/null
  for address; do
    run_client curl -sS --fail --retry 60 --retry-delay 1 --retry-connrefused "http://$address/readyz" >/dev/null 2>&1
  done
}

# Returns at the start of the second $1 of the report's timeline, which begins at the Unix time start_time.
wait_until_second() {
  while ((${EPOCHREALTIME%[.,]*} < ${start_time:?} + $1)); do sleep 0.02; done
}

# Starts a cluster with a round trip of $1 milliseconds.
start_cluster() {
  local machine index addresses
  create_network "$1"
  for machine in 1 2 3; do
    start_node $machine-store
    for ((index = 0; index < brokers_per_machine; index++)); do start_node $machine-broker$index; done
  done
  mapfile -t addresses < <(list_broker_addresses)
  initialize_cluster "${addresses[@]}"
}

run_generator() { run_client "$fenceq" bench --address "$(list_broker_addresses | paste -sd ,)" "$@"; }
