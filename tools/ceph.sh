#!/usr/bin/env bash
# Runs Ceph's S3 gateway for tests, on loopback or across several hosts. It needs Debian 12, and no root.
#
#   tools/ceph.sh install PROGRAMS                   unpack Ceph and its libraries into a folder
#   tools/ceph.sh start PROGRAMS DATA                one of each daemon, on free loopback ports
#   tools/ceph.sh start PROGRAMS DATA HOST,HOST,.. I run on every host at once, with I its place from 0
#   tools/ceph.sh gateway PROGRAMS DATA HOST,HOST,.. only a gateway to those hosts, on loopback
#                                                    or on the address of CEPH_GATEWAY_HOST
#   tools/ceph.sh stop DATA
#
# `start` prints the variables that point cellsync at the bucket: eval "$(tools/ceph.sh start ...)".
# Run it again after a crash, or on a replaced host, and that host rejoins.
#
# Across hosts, the first three have a monitor and each has a disk and a gateway, on ports 3300, 6800
# and up, and 7480. Set the same AWS_SECRET_ACCESS_KEY on all. Ceph's own daemons don't authenticate
# each other here, so use only a private test network.
#
# CEPH_DISK (default 4G, a sparse file), CEPH_MEMORY (1500M) and CEPH_COPIES (3, or the number of
# hosts) size it.
set -euo pipefail

readonly BUCKET=cellsync ACCESS_KEY=cellsync-test

install() {
    local programs=$1 packages
    mkdir -p "$programs/debs"
    # Resolved as if nothing were installed, so that the folder can be copied to a barer host.
    packages=$(apt-get --simulate --no-install-recommends -o Dir::State::status=/dev/null \
        install ceph-mon ceph-osd radosgw | awk '/^Inst/ { print $2 }' |
        grep -E '^(ceph|radosgw|lib|python3)' | grep -Ev '^(libc6|libc-bin|libgcc-s1|libstdc\+\+6)$')
    # shellcheck disable=SC2086 # one word for each package
    (cd "$programs/debs" && apt-get download --quiet=2 $packages)
    find "$programs/debs" -name '*.deb' -exec dpkg --extract {} "$programs" \;
    rm -r "$programs/debs" "$programs/usr/share"
}

# Below the ports that the kernel hands out, as it might do so before a daemon has taken its own.
two_free_ports() {
    local port
    for port in $(shuf --input-range 10000-19999 --head-count 10); do
        python3 -c "import socket; socket.create_server(('127.0.0.1', $port)); print($port)" 2>/dev/null || true
    done | sed -n 1,2p | paste --serial --delimiters ' '
}

address_of() {
    getent ahostsv4 "$1" | awk '{ print $1; exit }'
}

# Runs a command until it succeeds, for about three minutes.
await() {
    local deadline=$((SECONDS + 180))
    until "$@" >>"$data/start.log" 2>&1; do
        ((SECONDS < deadline)) || { echo "gave up on '$1': see $data/start.log" >&2 && exit 1; }
        sleep 0.5
    done
}

# Runs one of Ceph's programs on its own libraries.
run() {
    local program=$1
    shift
    env LD_LIBRARY_PATH="$libs:$libs/ceph:$programs/lib/$triple:$programs/usr/lib" \
        PYTHONHOME="$programs/usr" PYTHONPATH="$programs/usr/lib/python3/dist-packages" \
        CEPH_CONF="$data/ceph.conf" "$programs/usr/bin/$program" "$@"
}

ceph() {
    run python3 "$programs/usr/bin/ceph" --connect-timeout 10 "$@"
}

# Starts a daemon, unless it is running. Ceph removes the file when the daemon stops.
daemon() {
    local pid_file=$data/$1.pid
    is_running "$pid_file" || run "$@" --pid-file "$pid_file" >>"$data/start.log" 2>&1
}

is_running() {
    [[ -s $1 ]] && grep -qsaF -- "$1" "/proc/$(<"$1")/cmdline"
}

configure() {
    local copies=${CEPH_COPIES:-$((${#hosts[@]} < 3 ? ${#hosts[@]} : 3))}
    cat >"$data/ceph.conf" <<CONF
[global]
fsid = $fsid
mon_host = ${monitors[*]}
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
ms_bind_msgr1 = false
ms_mon_client_mode = crc
run_dir = $data
admin_socket =
log_file = $data/\$name.log
mon_cluster_log_file = $data/cluster.log
crash_dir = $data/crashes
plugin_dir = $libs/ceph
erasure_code_dir = $libs/ceph/erasure-code
osd_class_dir = $libs/rados-classes
mon_data = $data/mon
mon_data_avail_crit = 0
osd_data = $data/osd
crush_location = root=default host=h$index
bluestore_block_size = ${CEPH_DISK:-4G}
osd_memory_target = ${CEPH_MEMORY:-1500M}
osd_pool_default_size = $copies
osd_pool_default_min_size = $((copies / 2 + 1))
osd_pool_default_pg_num = 8
osd_pool_default_pg_autoscale_mode = off
mon_max_pg_per_osd = 2000
rgw_data = $data/rgw
rgw_frontends = beast endpoint=$address:$s3_port tcp_nodelay=1
# The default logs several lines for each request.
debug_rgw = 0/0
objecter_inflight_op_bytes = 1G

# A virtual disk claims to spin, and Ceph would then throttle it like one that does.
osd_op_num_shards = 8
osd_op_num_threads_per_shard = 2
bluestore_throttle_cost_per_io = 4000
bluestore_prefer_deferred_size_hdd = 0

# Quick failover. With Ceph's defaults, writes stall about twice as long in a fault.
osd_heartbeat_interval = 1
osd_heartbeat_grace = 5
mon_osd_adjust_heartbeat_grace = false
osd_mon_report_interval = 1
mon_lease = 2
mon_election_timeout = 2
mon_client_ping_interval = 1
mon_client_ping_timeout = 3
mon_client_hunt_interval = 1
osd_recovery_sleep_hdd = 0
osd_max_backfills = 4

[osd]
public_addr = $address
cluster_addr = $address
CONF
}

start_monitor() {
    if [[ ! -d $data/mon ]]; then
        local members=() at
        for at in "${!monitors[@]}"; do members+=(--addv "m$at" "${monitors[at]}"); done
        run monmaptool --create --clobber --fsid "$fsid" "${members[@]}" "$data/monmap"
        run ceph-mon --mkfs -i "m$index" --monmap "$data/monmap"
    fi >>"$data/start.log" 2>&1
    daemon ceph-mon -i "m$index" --public-addrv "${monitors[index]}"
}

start_disk() {
    if [[ ! -e $data/osd/ready ]]; then
        local uuid
        uuid=$(</proc/sys/kernel/random/uuid)
        await claim_disk "$uuid"
        rm -rf "$data/osd" && mkdir "$data/osd"
        await run ceph-osd -i "$index" --mkfs --osd-uuid "$uuid"
    fi
    daemon ceph-osd -i "$index"
}

# If the number is taken, it was this host's before its disk was replaced.
claim_disk() {
    ceph osd new "$1" "$index" && return
    ceph osd down "$index"
    ceph osd destroy-actual "$index" --yes-i-really-mean-it
    return 1
}

all_disks_are_up() {
    ceph osd stat | grep " ${#hosts[@]} up"
}

# One full disk stops all writes, and hashing alone fills some a third faster than the mean.
make_pools() {
    local pool=default.rgw.buckets.data groups=8
    while ((groups < 12 * ${#hosts[@]})); do groups=$((groups * 2)); done
    ceph osd set-require-min-compat-client luminous &&
        ceph osd pool create "$pool" "$groups" &&
        ceph osd pool create default.rgw.buckets.index $((groups / 4)) &&
        ceph osd getmap -o "$data/osdmap" &&
        run osdmaptool "$data/osdmap" --upmap "$data/moves" --upmap-pool "$pool" \
            --upmap-deviation 1 --upmap-max 10000 &&
        sed 's/^ceph //' "$data/moves" | ceph
}

make_user() {
    run radosgw-admin user info --uid test >/dev/null ||
        run radosgw-admin user create --uid test --display-name test \
            --access-key "$ACCESS_KEY" --secret "$secret" >/dev/null
}

make_bucket() {
    curl --silent --show-error --fail --max-time 10 --noproxy '*' --request PUT \
        --aws-sigv4 aws:amz:us-east-1:s3 --user "$ACCESS_KEY:$secret" \
        --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "http://$address:$s3_port/$BUCKET"
}

# Takes PROGRAMS DATA [HOST,HOST,.. [I]], and writes the configuration.
prepare() {
    mkdir -p "$2"
    programs=$(realpath "$1") data=$(realpath "$2") index=${4:-0}
    triple=$(uname -m)-linux-gnu
    libs=$programs/usr/lib/$triple
    IFS=, read -ra hosts <<<"${3:-127.0.0.1}"
    if (($# > 2)); then
        monitor_port=3300 s3_port=7480 secret=${AWS_SECRET_ACCESS_KEY:?must be the same on every host}
    else
        [[ -s $data/chosen ]] ||
            (umask 077 && echo "$(two_free_ports) $(</proc/sys/kernel/random/uuid)" >"$data/chosen")
        read -r monitor_port s3_port secret <"$data/chosen"
    fi
    address=$(address_of "${CEPH_GATEWAY_HOST:-127.0.0.1}")
    if (($# == 4)); then address=$(address_of "${hosts[index]}"); fi
    monitors=()
    for host in "${hosts[@]:0:3}"; do monitors+=("[v2:$(address_of "$host"):$monitor_port]"); done
    fsid=$(md5sum <<<"${monitors[*]}" | sed -E 's/(.{8})(.{4})(.{4})(.{4})(.{12}).*/\1-\2-\3-\4-\5/')
    configure
}

start() {
    prepare "$@"
    ((index >= ${#monitors[@]})) || start_monitor
    start_disk
    # The first host makes the gateway's pools. Gateways that race to do so can disagree about them.
    if ((index == 0)) && [[ ! -e $data/joined ]]; then
        await all_disks_are_up
        await make_pools
        await make_user
    fi
    start_gateway
}

gateway() {
    prepare "$@"
    start_gateway
}

start_gateway() {
    await user_pool_exists
    daemon radosgw -n "client.rgw.r$index"
    await make_bucket
    touch "$data/joined"
    echo "export AWS_ENDPOINT=http://$address:$s3_port AWS_ALLOW_HTTP=true"
    echo "export AWS_ACCESS_KEY_ID=$ACCESS_KEY AWS_SECRET_ACCESS_KEY=$(printf %q "$secret")"
    echo "export CELLSYNC_TEST_STORE=s3://$BUCKET"
}

user_pool_exists() {
    ceph osd pool ls | grep rgw.meta
}

stop() {
    local name pid_file
    for name in radosgw ceph-osd ceph-mon; do
        pid_file=$(realpath "$1")/$name.pid
        ! is_running "$pid_file" || kill -KILL "$(<"$pid_file")"
    done
}

case "${1:-}:$#" in
install:2 | start:3 | start:5 | gateway:4 | stop:2) "$@" ;;
*) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
