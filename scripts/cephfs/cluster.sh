# shellcheck shell=bash
# Functions that run a temporary, durable CephFS cluster on 127.0.0.1 as children of the calling script: one
# monitor, 3 OSDs with 3 copies, and several active metadata servers. The caller sets these:
: "${ceph_directory:?}" "${ceph_base_port:?}" "${mds_count:?}" "${osd_size_gib:?}"

export CEPH_CONF=$ceph_directory/ceph.conf
readonly osd_count=3 fragment_count=64
ceph_pids=()

write_ceph_configuration() {
  local subsystem
  cat <<END
[global]
fsid = $1
mon_host = v2:127.0.0.1:$ceph_base_port
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
ms_bind_port_min = $((ceph_base_port + 1))
ms_bind_port_max = $((ceph_base_port + 99))
ms_bind_msgr1 = false
run_dir = $ceph_directory
log_file = $ceph_directory/\$name.log
mon_cluster_log_file = $ceph_directory/cluster.log
crash_dir = $ceph_directory/crashes
osd_crush_chooseleaf_type = 0
osd_pool_default_size = $osd_count
osd_pool_default_pg_autoscale_mode = off
mds_beacon_grace = 300
END
  printf 'auth_%s_required = none\n' client cluster service
  for subsystem in mon osd mds; do echo "${subsystem}_data = $ceph_directory/\$name"; done
  # Even a log level that is only kept in memory costs CPU.
  for subsystem in auth bdev bluefs bluestore client finisher journaler mds mds_balancer mds_locker mds_log \
    mds_migrator monc ms objecter optracker osd rocksdb; do
    echo "debug_$subsystem = 0/0"
  done
  cat <<END
[osd]
osd_enable_op_tracker = false
osd_memory_target = 8G
bluestore_prefer_deferred_size = 64K
bluestore_throttle_cost_per_io = 4000
[mds]
# Durability: reply only after the journal write.
mds_early_reply = false
mds_enable_op_tracker = false
mds_cache_memory_limit = 12G
mds_client_prealloc_inos = 10000
mds_log_max_segments = 256
# A rename can wait for a journal flush, which at the latest the next tick starts.
mds_tick_interval = 0.1
# The distributed pin alone determines the fragments and their ranks.
mds_export_ephemeral_distributed = true
mds_export_ephemeral_distributed_factor = $((fragment_count / mds_count))
mds_bal_interval = 0
mds_bal_merge_size = 0
mds_bal_fragment_size_max = 100000000
END
  printf 'mds_bal_split_%s = 1000000000\n' size rd wr
  printf '%s\n' '[client]' 'admin_socket =' 'log_file =' 'client_cache_size = 1000000' \
    'client_shutdown_timeout = 2' 'ms_async_op_threads = 1'
}

# Usage: start_ceph_daemon TYPE ID. Debian's Ceph is not linked with tcmalloc, which upstream's is.
start_ceph_daemon() {
  LD_PRELOAD=libtcmalloc_minimal.so.4 TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES=$((128 << 20)) \
    "ceph-$1" --foreground --id "$2" &>"$ceph_directory/$1.$2.output" &
  ceph_pids+=($!)
}

# Usage: wait_until COMMAND...
wait_until() {
  local attempt
  for ((attempt = 0; attempt < 180; ++attempt)); do
    if "$@" &>/dev/null; then return; fi
    sleep 1
  done
  echo "'$*' still fails after $attempt attempts" >&2
  return 1
}

run_ceph() { ceph --connect-timeout 60 "$@"; }

are_all_ranks_active() {
  [[ $(run_ceph fs dump | grep --count 'state up:active') == "$mds_count" ]]
}

# Usage: is_directory_on_all_ranks PATH
is_directory_on_all_ranks() {
  local index
  for ((index = 0; index < mds_count; ++index)); do
    ceph daemon "mds.rank$index" get subtrees |
      jq --exit-status --arg path "$1" 'any(.is_auth and .dir.path == $path)' || return
  done
}

start_ceph_cluster() {
  local fsid uuid index
  read -r fsid </proc/sys/kernel/random/uuid
  mkdir "$ceph_directory"
  write_ceph_configuration "$fsid" >"$CEPH_CONF"
  monmaptool --create --fsid "$fsid" --addv only "[v2:127.0.0.1:$ceph_base_port]" "$ceph_directory/monmap"
  ceph-mon --id only --mkfs --monmap "$ceph_directory/monmap"
  start_ceph_daemon mon only
  for ((index = 0; index < osd_count; ++index)); do
    read -r uuid </proc/sys/kernel/random/uuid
    run_ceph osd new "$uuid" "$index"
    mkdir "$ceph_directory/osd.$index"
    # A sync of blocks that were written before needs no update of the host file system's metadata.
    dd if=/dev/zero of="$ceph_directory/osd.$index/block" bs=16M count=$((osd_size_gib * 64)) oflag=direct status=none
    ceph-osd --id "$index" --mkfs --osd-uuid "$uuid" &>"$ceph_directory/osd.$index.mkfs.output"
    start_ceph_daemon osd "$index"
  done
  run_ceph osd pool create metadata 32
  run_ceph osd pool create data 16
  run_ceph fs new comparison metadata data
  run_ceph fs set comparison max_mds "$mds_count"
  for ((index = 0; index < mds_count; ++index)); do
    mkdir "$ceph_directory/mds.rank$index"
    start_ceph_daemon mds "rank$index"
  done
  wait_until are_all_ranks_active
}

# The data is temporary, so no daemon needs to shut down cleanly.
stop_ceph_cluster() {
  ((${#ceph_pids[@]} > 0)) || return 0
  kill -KILL "${ceph_pids[@]}" 2>/dev/null || true
  wait "${ceph_pids[@]}" 2>/dev/null || true
}
