#!/usr/bin/env bash
# Prints the hosts file of a benchmark network. It reads one machine address per line.
# Each line of the output ends with a comment that gives the cores that its machine needs.
# SITES names a sites file, whose sites replace the network's own.
#
# Usage: hosts.sh A|C|L|H|HP|S|E|R|W|P <addresses
set -euo pipefail
[[ ${1:-} == W ]] && default_sites=six-regions || default_sites=three-equidistant
sites_line=$(jq -r '.sites | join(" ")' "${SITES:-$(dirname "$0")/sites/$default_sites.json}")
read -ra sites <<<"$sites_line"

# Usage: print_hosts MACHINE_COUNT CORE_COUNT [ROLE ROLE_SIZE]
print_hosts() {
  local machine_count=$1 core_count=$2 role=${3:-} role_size=${4:-0} index address
  for ((index = 0; index < machine_count; index++)); do
    read -r address || { echo "hosts.sh: too few addresses" >&2 && exit 1; }
    echo "$address site=${sites[index % ${#sites[@]}]} ${role:+$role=$(((role_size + machine_count - 1 - index) / machine_count)) }# $core_count"
  done
}

case ${1:-} in
A)
  print_hosts 9 8
  print_hosts 6 8 gateway 6
  print_hosts 16 8 consensus 64
  print_hosts 6 8 collector 280
  print_hosts 10 8 executor 10
  for _ in 1 2 3; do print_hosts 10 8 worker 10; done
  print_hosts 110 8 verifier 546
  ;;
H | HP)
  print_hosts 6 8
  print_hosts 6 8 gateway 6
  print_hosts 16 8 consensus 64
  print_hosts 9 8 collector 280
  print_hosts 10 8 executor 10
  print_hosts 10 8 worker 10
  print_hosts 39 8 verifier 546
  # The scenario `players` needs more generators and gateways.
  if [[ $1 == HP ]]; then
    print_hosts 6 8
    print_hosts 12 8 follower 12
  fi
  ;;
C)
  print_hosts 9 8
  print_hosts 6 8 gateway 6
  print_hosts 12 8 consensus 64
  print_hosts 12 4 collector 280
  print_hosts 10 8 executor 10
  for _ in 1 2 3 4; do print_hosts 10 8 worker 10; done
  print_hosts 104 8 verifier 546
  ;;
L)
  print_hosts 9 8
  print_hosts 12 8 gateway 12
  print_hosts 16 8 consensus 64
  print_hosts 12 4 collector 140
  print_hosts 6 8 collector 140
  print_hosts 10 8 executor 10
  for _ in 1 2 3; do print_hosts 10 8 worker 10; done
  print_hosts 98 8 verifier 546
  ;;
S)
  print_hosts ${#sites[@]} 2
  print_hosts 6 2 gateway 6
  print_hosts 8 2 consensus 16
  print_hosts 4 2 collector 28
  print_hosts 10 4 executor 10
  print_hosts 15 4 verifier 120
  ;;
E)
  print_hosts ${#sites[@]} 2
  print_hosts 3 4 gateway 3
  print_hosts 8 2 consensus 16
  print_hosts 4 2 collector 28
  print_hosts 10 4 executor 10
  print_hosts 19 4 verifier 190
  ;;
R)
  print_hosts ${#sites[@]} 2
  print_hosts 6 2 gateway 6
  print_hosts 16 2 consensus 16
  print_hosts 6 2 collector 28
  print_hosts 10 3 executor 10
  print_hosts 16 4 verifier 96
  ;;
W)
  print_hosts ${#sites[@]} 2
  print_hosts 6 2 gateway 6
  print_hosts 16 2 consensus 16
  print_hosts 6 2 collector 28
  print_hosts 10 2 executor 10
  print_hosts 24 2 verifier 96
  ;;
P)
  print_hosts 6 0.5 gateway 6
  print_hosts 13 0.46 consensus 13
  print_hosts 12 0.25 collector 28
  print_hosts 8 1 executor 8
  print_hosts 12 1 verifier 96
  ;;
*) echo "usage: hosts.sh A|C|L|H|HP|S|E|R|W|P <addresses" >&2 && exit 2 ;;
esac
