# Sourced by aged-ledger.sh. Limits nodes with control groups of version 1 below those of the script, which needs root.
#
# MEMORY_MIB is the memory of each node, including the kernel's cache of its files.
# READ_IOPS and WRITE_MIB_S limit the disk of $network, for all of the nodes together.

# Usage: get_cgroup_path CONTROLLER NAME
get_cgroup_path() { echo "/sys/fs/cgroup/$1$(sed -n "s/^[0-9]*:$1://p" /proc/$$/cgroup)/remint-$$-$2"; }

# Usage: join_cgroup CONTROLLER NAME SETTING VALUE
join_cgroup() {
  local path
  path=$(get_cgroup_path "$1" "$2")
  mkdir -p "$path"
  echo "$4" >"$path/$1.$3"
  echo $BASHPID >"$path/cgroup.procs"
}

# limit_resources NODE applies the limits to the calling subshell.
limit_resources() {
  local device
  device=$(stat -c %Hd:%Ld "$network")
  [[ -z ${MEMORY_MIB:-} ]] || join_cgroup memory "$1" limit_in_bytes $((MEMORY_MIB << 20))
  [[ -z ${READ_IOPS:-} ]] || join_cgroup blkio all throttle.read_iops_device "$device $READ_IOPS"
  [[ -z ${WRITE_MIB_S:-} ]] || join_cgroup blkio all throttle.write_bps_device "$device $((WRITE_MIB_S << 20))"
}

remove_cgroups() { rmdir "$(get_cgroup_path memory '')"* "$(get_cgroup_path blkio '')"* 2>/dev/null || true; }
