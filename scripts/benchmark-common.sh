# shellcheck shell=bash
# Functions of the scripts that measure a temporary Fieldlock cluster. The caller sources common.sh first.

# Usage: set_up_benchmark NAME. Sets output_directory and data_directory, and puts the executables on PATH.
set_up_benchmark() {
  install_packages jq
  if [[ -z ${FIELDLOCK_BIN:-} ]]; then scripts/build >&2; fi
  PATH=${FIELDLOCK_BIN:-$PWD/build/release/bin}:$PATH
  ulimit -n "$(ulimit -Hn)"
  mkdir --parents build
  output_directory=$(mktemp --directory "$PWD/build/$1-XXXXXX")
  # Ceph's socket paths must fit in 107 bytes, and /tmp may be in memory.
  data_directory=$(mktemp --directory "${TMPDIR:-/var/tmp}/$1-XXXXXX")
  trap 'exit 130' INT TERM HUP
}

stop_fieldlock_cluster() {
  if [[ -e $data_directory/fieldlock/client.toml ]]; then
    fieldlock cluster stop --directory "$data_directory/fieldlock" >&2
  fi
}

# Usage: tear_down_benchmark EXIT_CODE. Keeps the logs if EXIT_CODE is not 0.
tear_down_benchmark() {
  stop_fieldlock_cluster
  if (($1 != 0)); then
    (cd "$data_directory" && find . \( -name '*log' -o -name '*.output' \) -type f \
      -exec cp --parents --target-directory "$output_directory" {} +)
  fi
  rm -rf "$data_directory"
  echo "The output is in $output_directory" >&2
}

# Usage: run_fieldlock_workload BASE_PORT WORKLOAD FLAG... Prints the JSON report of one run on a new cluster.
run_fieldlock_workload() {
  local base_port=$1 workload=$2
  shift 2
  fieldlock cluster start --directory "$data_directory/fieldlock" --servers "${SERVERS:-16}" --base-port "$base_port" >&2
  fieldlock-bench --config "$data_directory/fieldlock/client.toml" --workload "workloads/$workload.toml" --json \
    ${PRELOAD:+--preload "$PRELOAD"} ${TEMPORARY_NAMES:+--temporary-names "$TEMPORARY_NAMES"} "$@"
  stop_fieldlock_cluster
  rm -rf "$data_directory/fieldlock"
  # Otherwise the next run's syncs wait for the deletion.
  sync --file-system "$data_directory"
}
