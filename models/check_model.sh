#!/usr/bin/env bash
# Searches a SPIN model, and succeeds only if the result is EXPECTED:
#   verified      an exhaustive search finds no assertion violation and no deadlock
#   progress      an exhaustive search finds no weakly fair cycle without progress
#   deadlock      the search finds a deadlock
#   starvation    the search finds a weakly fair cycle without progress
#   PROPERTY      the search finds a violation of REQUIRE(PROPERTY, ...)
set -euo pipefail

if (($# < 2)); then
  echo "usage: $0 MODEL.pml EXPECTED [MACRO...]" >&2
  exit 2
fi
model=$(realpath "$1")
expected=$2
macros=("${@:3}")

compile_options=(-DSAFETY)
search_options=()
if [[ $expected == progress || $expected == starvation ]]; then
  compile_options=(-DNP -DNFAIR=3 -DNOREDUCE)
  search_options=(-l -f)
fi

work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
cd "$work_directory"
spin "${macros[@]/#/-D}" -a "$model"
gcc -w -O1 -DMEMLIM=2000 "${compile_options[@]}" -o pan pan.c
./pan -n -w24 -m1000000 "${search_options[@]}" | tee output

case $expected in
  verified | progress)
    grep -q 'errors: 0$' output &&
      ! grep -Eq 'Search not completed|max search depth too small|out of memory|MEMLIM' output
    ;;
  deadlock) grep -q '^pan:1: invalid end state' output ;;
  starvation) grep -q '^pan:1: non-progress cycle' output ;;
  *) grep -q "^pan:1: assertion violated $expected " output ;;
esac
