# shellcheck shell=bash disable=SC2046 # list_endpoints prints several arguments
# Bash functions for one machine of a fleet run; README.md describes the variables and the steps.

script_directory=$(dirname "${BASH_SOURCE[0]}")
history_directory=$FLEET_RESULTS/history

get_index() { for index in "${!FLEET_NODES[@]}"; do [[ ${FLEET_NODES[index]} == "$1" ]] && echo "$index"; done; }

# for_each_node COMMAND... runs "COMMAND... NAME" concurrently for this machine's nodes.
for_each_node() {
	local process_ids=() name process_id exit_code=0
	for name in "${FLEET_NODES[@]}"; do
		"$@" "$name" &
		process_ids+=($!)
	done
	for process_id in "${process_ids[@]}"; do wait "$process_id" || exit_code=1; done
	return $exit_code
}

# wait_at_barrier LABEL returns when every machine has called it, and sets barrier_time.
# shellcheck disable=SC2034 # the caller reads barrier_time
wait_at_barrier() { barrier_time=$(curl -fsS -X POST "$FLEET_COORDINATOR/barrier/$1/$FLEET_MACHINE_COUNT"); }

get_endpoint() {
	local index
	index=$(get_index "$1")
	echo "$1,127.0.0.1:$((3306 + index)),http://127.0.0.1:$((8470 + index)),$FLEET_DIRECTORY/$1/token,$(<"$FLEET_RESULTS/$1.pid")"
}

list_endpoints() { for name in "${FLEET_NODES[@]}"; do echo "$@" "$(get_endpoint "$name")"; done; }

wait_until_ready() { curl -fs -o /dev/null --retry 600 --retry-delay 1 --retry-all-errors "http://127.0.0.1:$((8470 + $(get_index "$1")))/health"; }

# join_node PEER NAME retries, because PEER may itself still be joining.
join_node() {
	for _ in {1..300}; do
		curl -fs "$FLEET_COORDINATOR/plan/$2.invitation" |
			meshdb join --data "$FLEET_DIRECTORY/$2" --invite - --peer "$1" >>"$FLEET_RESULTS/$2.log" 2>&1 && return
		sleep 1
	done
	return 1
}

start_node() {
	local index
	index=$(get_index "$1")
	meshdb serve --data "$FLEET_DIRECTORY/$1" --sql-listen "127.0.0.1:$((3306 + index))" --http-listen "127.0.0.1:$((8470 + index))" \
		--sync-listen "$FLEET_SYNC_HOST:$((7470 + index))" "${FLEET_SERVE_FLAGS[@]}" >>"$FLEET_RESULTS/$1.log" 2>&1 &
	echo $! >"$FLEET_RESULTS/$1.pid"
}

# stop_node SIGNAL NAME
stop_node() {
	local process_id
	process_id=$(<"$FLEET_RESULTS/$2.pid")
	kill "-$1" "$process_id"
	while [[ -e /proc/$process_id/exe ]]; do sleep 0.05; done
}

# pause_during_merge STAGE NAME stops the node's process in its next merge in steps, so that a power cut or a kill
# can follow at that point. STAGE is sort (operations are being written), fold (rows are) or install (both are complete).
pause_during_merge() {
	local staging=$FLEET_DIRECTORY/$2/store/staging
	until compgen -G "$staging/*.operations"; do sleep 0.002; done
	[[ $1 == sort ]] || until compgen -G "$staging/*.sst"; do sleep 0.002; done
	[[ $1 != install ]] || while compgen -G "$staging/*.operations"; do sleep 0.002; done
	kill -STOP "$(<"$FLEET_RESULTS/$2.pid")"
} >/dev/null

# pause_after_trace TEXT COUNT NAME stops the node's process once it has logged COUNT more lines with TEXT.
pause_after_trace() {
	local process_id
	process_id=$(<"$FLEET_RESULTS/$3.pid")
	grep -m "$2" "$1" < <(tail -n 0 -s 0.002 --pid "$process_id" -f "$FLEET_RESULTS/$3.log") && kill -STOP "$process_id"
}

# get_status_field FIELD NAME
get_status_field() {
	curl -fs -m 5 -H "Authorization: Bearer $(<"$FLEET_DIRECTORY/$2/token")" "http://127.0.0.1:$((8470 + $(get_index "$2")))/api/v1/status" |
		grep -oP "\"$1\": *\K[^,}]*"
}

wait_for_pending_history() { until get_status_field pending_history_commit_count "$1" | grep '^[1-9]'; do sleep 0.05; done; }

run_sql() { meshdb sql --data "$FLEET_DIRECTORY/$2" "$1"; }

# run_load LABEL PHASE DURATION FLAG...
run_load() { meshbench fleet load "$history_directory/$1" $(list_endpoints --node) --phase "$2" --duration "$3" "${@:4}"; }

back_up_node() {
	date +%s >"$FLEET_RESULTS/$1.backup-time"
	rm -rf "$FLEET_DIRECTORY/$1.backup"
	meshdb backup --data "$FLEET_DIRECTORY/$1" "$FLEET_DIRECTORY/$1.backup"
}

# restore_node LABEL NAME and erase_node LABEL NAME need the node stopped.
restore_node() {
	meshbench fleet disk-loss "$history_directory/$1" "$2" --backup-time "$(<"$FLEET_RESULTS/$2.backup-time")" &&
		rm -r "${FLEET_DIRECTORY:?}/$2" && mv "$FLEET_DIRECTORY/$2.backup" "$FLEET_DIRECTORY/$2"
}

erase_node() { meshbench fleet disk-loss "$history_directory/$1" "$2" && rm -r "${FLEET_DIRECTORY:?}/$2"; }

# damage_node log|table bit|sector NAME and repair_node LABEL PEER NAME need the node stopped.
damage_node() {
	date +%s >"$FLEET_RESULTS/$3.damage-time"
	python3 "$script_directory/damage.py" "$FLEET_DIRECTORY/$3/store" "$1" "$2" && sync
}

# The checker excuses only a loss that the repair reports.
repair_node() {
	meshdb repair --json --data "$FLEET_DIRECTORY/$3" --peer "$2" | tee "$FLEET_RESULTS/$3.repair" |
		meshbench fleet repair-report "$history_directory/$1" "$3" --damage-time "$(<"$FLEET_RESULTS/$3.damage-time")"
}

# reinvite_node NAME runs on the first server, and replaces the invitation that join_node reads.
reinvite_node() {
	meshdb invite --data "$FLEET_DIRECTORY/server1" --name "$1" | curl -fsS -X PUT --data-binary @- "$FLEET_COORDINATOR/plan/$1.invitation"
}

# wait_until_converged LABEL START_TIME TIMEOUT_SECONDS
wait_until_converged() { python3 "$script_directory/convergence.py" watch "$FLEET_COORDINATOR" "$1" "$FLEET_SIZE" "$2" "$3" $(list_endpoints); }

print_convergence() { python3 "$script_directory/convergence.py" print "$FLEET_COORDINATOR" "$1"; }

record_final_states() {
	meshbench fleet finish "$history_directory/$1" $(list_endpoints --node) "--rows=$([[ ${FLEET_NODES[0]} == server1 ]] && echo true || echo false)"
}

# upload_history LABEL
upload_history() {
	local file
	for file in "$history_directory/$1"/*.history; do
		gzip -1 <"$file" | curl -fsS -X PUT --data-binary @- "$FLEET_COORDINATOR/history/$1/${file##*/}.gz" || return
	done
}
