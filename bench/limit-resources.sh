# Sourced by aged-ledger.sh. Limits nodes with control groups of version 1 below those of the script, which needs root.

# Usage: get_cgroup_path CONTROLLER NAME
get_cgroup_path() { echo "/sys/fs/cgroup/$1$(sed -n "s/^[0-9]*:$1://p" /proc/$$/cgroup)/remint-$$-$2"; }

# Usage: join_cgroup CONTROLLER NAME PID SETTING VALUE
join_cgroup() {
  local path
  path=$(get_cgroup_path "$1" "$2")
  mkdir -p "$path"
  echo "$5" >"$path/$1.$4"
  echo "$3" >"$path/cgroup.procs"
}

# limit_memory NODE PID MEBIBYTES limits the memory of a process, including the kernel's cache of its files.
limit_memory() { join_cgroup memory "$1" "$2" limit_in_bytes $(($3 << 20)); }

# limit_disk PID READ_IOPS WRITE_MIB_S limits the disk of $network, for all such processes together.
limit_disk() {
  local device
  device=$(stat -c %Hd:%Ld "$network")
  join_cgroup blkio all "$1" throttle.read_iops_device "$device $2"
  join_cgroup blkio all "$1" throttle.write_bps_device "$device $(($3 << 20))"
}

remove_cgroups() { rmdir "$(get_cgroup_path memory '')"* "$(get_cgroup_path blkio '')"* 2>/dev/null || true; }
