#!/usr/bin/env bash
# Sends the same writes to three-node etcd and to a Pallas site, alternately. README.md describes the comparison.
# Usage: run.sh [PROFILE] [RUN_COUNT]. `pallas`, `etcd` and `load` must be on PATH.
set -euo pipefail

profile=${1:-field}
run_count=${2:-3}
device_count=${DEVICE_COUNT:-7}
first_port=${FIRST_PORT:-14200}

scratch=$(mktemp -d -p /var/tmp)
process_ids=()

stop_processes() {
    ((${#process_ids[@]} == 0)) || kill -KILL "${process_ids[@]}" || true
    wait 2>/dev/null
    process_ids=()
}
trap 'stop_processes; rm -rf "$scratch"' EXIT

start_process() {
    "$@" >>nodes.log 2>&1 &
    process_ids+=($!)
}

# Arguments: the expected text, then the arguments of curl. Fails if a node has exited, as when its port is taken.
wait_for_response() {
    until sleep 0.2 && for id in "${process_ids[@]}"; do kill -0 "$id" || exit 1; done && curl -s "${@:2}" | grep -q "$1"; do :; done
}

measure_etcd() {
    local cluster='' endpoints=()
    for index in 0 1 2; do cluster+="member-$index=http://127.0.0.1:$((first_port + index)),"; done
    for index in 0 1 2; do
        local peer_url=http://127.0.0.1:$((first_port + index)) client_url=http://127.0.0.1:$((first_port + 3 + index))
        start_process etcd --name "member-$index" --initial-cluster "${cluster%,}" --quota-backend-bytes 8000000000 \
            --listen-peer-urls "$peer_url" --initial-advertise-peer-urls "$peer_url" \
            --listen-client-urls "$client_url" --advertise-client-urls "$client_url"
        endpoints+=("$client_url")
    done
    for endpoint in "${endpoints[@]}"; do wait_for_response true "$endpoint/health"; done
    for endpoint in "${endpoints[@]}"; do
        if [[ $(curl -s "$endpoint/metrics") == *'etcd_server_is_leader 1'* ]]; then
            load -system etcd -trace ../trace "$endpoint"
            return
        fi
    done
}

issue_credential() {
    pallas credential issue --fleet-dir fleet --site site --role "$1" --name "$2" --output "$2.credential" >/dev/null
}

measure_pallas() {
    local server_address=127.0.0.1:$((first_port + 6)) devices=()
    pallas fleet init --fleet-dir fleet >/dev/null
    pallas site create site --fleet-dir fleet >/dev/null
    issue_credential server server
    pallas site init --credential server.credential --data-dir server >/dev/null
    start_process pallas serve --credential server.credential --data-dir server --no-multicast \
        --listen "$server_address" --http "$server_address"
    for index in $(seq "$device_count"); do
        issue_credential device "device-$index"
        start_process pallas device --credential "device-$index.credential" --data-dir "device-$index" --no-multicast \
            --storage-cap 4GB --listen 127.0.0.1:0 --probe "$server_address" --http "127.0.0.1:$((first_port + 6 + index))"
    done
    wait_for_response '"state":"serving"' "http://$server_address/v1/status"
    for index in $(seq "$device_count"); do
        devices+=("127.0.0.1:$((first_port + 6 + index))=$(<"device-$index/http-token")")
    done
    load -system pallas -trace ../trace "${devices[@]}"
}

ulimit -n "$(ulimit -Hn)"
pallas lab generate --records 50000 --history-bytes 200MB --devices 600 --seed 1 --profile "$profile" >"$scratch/trace"
for _ in $(seq "$run_count"); do
    for system in ${SYSTEMS:-etcd pallas}; do
        mkdir "$scratch/data" && cd "$scratch/data"
        "measure_$system"
        stop_processes
        cd / && rm -rf "$scratch/data"
    done
done
