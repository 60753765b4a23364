#!/bin/bash
# A shift change of 8,000 clients on two nodes with half a core, which is about ten times their capacity.
# The capacity is what 1,200 clients confirm there. Both loads run side by side, and need 8 cores in all.
#
#   tools/benchmarks/overload.sh CELLSYNC_UNDER_TEST [CELLSYNC_OF_THE_CLIENTS]
#
# CHANGES=4200 VECTORS=4200 gives each client the main job's download. BUSY_LOOPS=0 gives the nodes
# a whole core. KEEP=FOLDER keeps the reports.
set -eu
nodes=$(realpath "$1") clients=$(realpath "${2:-$1}")
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; rm -rf "$work"' EXIT
read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
((${#cores[@]} >= 5)) || { echo "it needs at least 5 cores" >&2; exit 1; }

# The load of 0.5.0 begins no cloud in its bucket, which later nodes expect. This also notes how to reach
# each load's one real tablet.
cat >"$work/cellsync" <<SH
#!/bin/sh
[ "\$1" != cloud ] || "$nodes" init --store s3://fleet >/dev/null 2>&1
[ "\$1" != device ] || echo "\$CELLSYNC_LOCAL_KEY \$*" >"\$3.args"
exec "$nodes" "\$@"
SH
chmod +x "$work/cellsync"

# A load ends only when its real tablet has drained, and a sync spares that the wait for its appointment.
sync_after() {
    exec python3 - "$@" <<'PY'
import contextlib, pathlib, sys, time, urllib.request

key, *args = pathlib.Path(sys.argv[2]).read_text().split()
url = f"http://{args[args.index('--listen') + 1]}/v1/sync"
headers = {"authorization": f"Bearer {key}", "content-type": "application/json"}
time.sleep(int(sys.argv[1]) + 5)
for _ in range(20):
    with contextlib.suppress(OSError):
        urllib.request.urlopen(urllib.request.Request(url, b'{"timeout_s": 11}', headers))
        break
PY
}

# The nodes get the first of the cores, and share it with two busy loops while the clients are online.
load() {
    local name=$1 count=$2 seconds=$3 cores=$4 loops=()
    trap 'kill "${loops[@]}" 2>/dev/null' EXIT
    while read -r line; do
        echo "$line" >>"$work/$name.txt"
        case $line in
        *"light clients reconnect"*)
            for _ in $(seq "${BUSY_LOOPS:-2}"); do
                timeout "$seconds" taskset -c "${cores%%,*}" sh -c 'while :; do :; done' &
                loops+=($!)
            done
            sync_after "$seconds" "$work/$name"/*.args &
            loops+=($!)
            ;;
        esac
    done < <(taskset -c "$cores" "$clients" fleet load --binary "$work/cellsync" --bucket --nodes 2 \
        --node-cores 1 --clients "$count" --regions 16 --stop-at-s "$seconds" --captures 15000 \
        --vectors "${VECTORS:-500}" --changes "${CHANGES:-10}" --changes-per-write 300 \
        --tablets 1 --cores 1 --crashes 0 --queries 100 --feed-captures 0 \
        --dir "$work/$name" --json "$work/$name.json" 2>&1)
}
list() { tr ' ' , <<<"$*"; }
load capacity 1200 100 "$(list "${cores[@]:0:3}")" &
load overload "${CLIENTS:-8000}" "${RUN_S:-320}" "$(list "${cores[@]:3}")" &
wait
[[ -z ${KEEP:-} ]] || { mkdir -p "$KEEP" && cp "$work"/*.txt "$work"/*.json "$KEEP"; }

python3 - "$work" <<'PY'
import json, pathlib, sys

work = pathlib.Path(sys.argv[1])


def read(name):
    text = (work / f"{name}.txt").read_text()
    if not (work / f"{name}.json").exists():
        sys.exit(f"the {name} run failed: {text[-250:]}")
    results = json.loads((work / f"{name}.json").read_text())["results"]["load"]
    return results, "the checker: passed" in text


def rate(run, start):
    seconds = run["seconds"][start:-2]
    return sum(second["captures"] for second in seconds) / len(seconds)


(small, small_passed), (large, passed) = read("capacity"), read("overload")
capacity = rate(small, 40)
times = [course["caught_up"]["secs"] for course in large["courses"] if course["caught_up"]]
print(
    f"capacity {capacity:.0f} captures/s, with "
    f"{sum(second['refused_polls'] for second in small['seconds'])} polls refused; "
    f"{rate(large, 90) / capacity:.0%} of it from 90 s on, {rate(large, 30) / capacity:.0%} from 30 s on; "
    f"{len(times)} of {large['clients']} caught up, the last at {max(times, default=0)} s; "
    f"the checker {'passed' if passed and small_passed else 'FAILED'}"
)
PY
