# Sourced by the benchmarks on one machine. Starts `$remint devnet "$@"` in $network, a new directory, and
# waits until it is ready. All background jobs end with the script, which then deletes the directory.
directory=$(mktemp -d)
network=$directory/network
"$remint" devnet --dir "$network" "$@" >"$directory/output" &
stop_devnet() {
  kill $(jobs -p) || true
  kill -CONT $(jobs -p) 2>/dev/null || true # A paused job would never handle SIGTERM.
  wait
  rm -rf "$directory"
}
trap stop_devnet EXIT
until grep -q ^ready "$directory/output"; do
  kill -0 $!
  sleep 0.2
done
