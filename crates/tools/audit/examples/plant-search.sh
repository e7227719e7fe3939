#!/usr/bin/env bash
# Times a search for one station's writes in ten minutes of 380 cells, on 27 nodes on this machine.
# Build first: cargo build --release -p qgate -p qgate-audit --bins --example synthesize
set -euo pipefail
release=$(realpath "$(dirname "$0")/../../../../target/release")
qgate=$release/qgate
dir=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$dir"' EXIT
cd "$dir"

plant() {
  # The long deadline makes idle nodes cheap, which matters when they all share one machine.
  printf 'deadline_ms = 2000\nfence = "off"\n'
  for hall in {1..9}; do
    for n in 1 2 3; do
      printf '[[node]]\nname = "h%s-%s"\npeer_port = 7400\nadmin_port = 7401\n' "$hall" $n
      printf '%s = "127.0.%s.%s"\n' host "$hall" $n bind "$hall" $n
    done
  done
  for cell in {1..380}; do
    hall=$((cell % 9 + 1))
    printf '[[cell]]\nname = "c%s"\nnodes = ["h%s-1", "h%s-2", "h%s-3"]\n' "$cell" $hall $hall $hall
    printf '[[cell.controller]]\nname = "oven"\naddress = "127.1.0.1:%s"\nport = %s\n' \
      $((5000 + cell)) $((6000 + cell))
  done
  printf '[[station]]\nname = "batch"\nhosts = ["10.0.0.7"]\n'
}

plant >plant.toml
"$qgate" init plant.toml &>/dev/null
# Twelve minutes at the plant's 25,000 writes a second.
"$release/examples/synthesize" plant.toml data --writes 47400 --seconds 720
for node in data/*; do
  "$qgate" run plant.toml --node "${node#data/}" --data "$node" &>/dev/null &
done
for _ in {1..30}; do
  sleep 1
  [[ $("$qgate" status plant.toml --json) =~ \"writable\":\ ?false ]] || break
  "$qgate" accept-loss plant.toml --all &>/dev/null || true
done
sleep 5

TIMEFORMAT='%R s'
for _ in {1..5}; do
  time "$qgate" log --plant plant.toml --station batch --format jsonl \
    --from 2027-01-01T00:01:00Z --to 2027-01-01T00:11:00Z | wc -l
done
nproc
