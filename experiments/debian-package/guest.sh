#!/usr/bin/env bash
# Installs the package in a disposable machine that runs systemd, and syncs a returning laptop between two services.
set -euo pipefail
trap 'echo "line $LINENO failed"; journalctl --no-pager -u "meshdb*" | tail -20' ERR

directory='/home/ann/100% "of" {{it}}'
run_on_server() { runuser -u meshdb -- meshdb "$@" --data /var/lib/meshdb; }
run_on_laptop() { runuser -u ann -- meshdb "$@" --data "$directory"; }
has_patient() { [[ $("$1" sql 'SELECT name FROM patients') == *"$2"* ]]; }
is_listening() { (: <"/dev/tcp/127.0.0.1/$1") 2>/dev/null; }
wait_until() {
  for _ in {1..120}; do "$@" && return; sleep 1; done
  return 1
}

cd /
dpkg -i /root/meshdb.deb
run_on_server init --name north
run_on_server sql 'CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, name TEXT)'
systemctl enable --now meshdb
wait_until is_listening 7470

useradd --create-home ann
run_on_server invite --name laptop | run_on_laptop join --invite - --peer 127.0.0.1:7470
run_on_laptop sql "INSERT INTO patients (name) VALUES ('Ada')"
run_on_server sql "INSERT INTO patients (name) VALUES ('Bo')"
meshdb service install --name meshdb-laptop --data "$directory" --peer 127.0.0.1:7470 --retention 30d --log-level warn \
  --sql-listen 127.0.0.1:3307 --http-listen 127.0.0.1:8471 --sync-listen 127.0.0.1:7471
wait_until has_patient run_on_server Ada
wait_until has_patient run_on_laptop Bo
run_on_laptop backup /var/lib/meshdb-laptop-backups/first
run_on_server backup /var/lib/meshdb-backups/first

systemctl kill --signal KILL meshdb-laptop
server_process=$(systemctl show --value -p MainPID meshdb)
dpkg -i /root/meshdb.deb
[[ $(systemctl show --value -p MainPID meshdb) != "$server_process" ]]
wait_until is_listening 7470
wait_until is_listening 7471
run_on_laptop sql "INSERT INTO patients (name) VALUES ('Cy')"
wait_until has_patient run_on_server Cy

meshdb service uninstall --name meshdb-laptop
is_listening 7471 && false
/root/meshbench return --meshdb /usr/bin/meshdb --scale 0.01 --cores 0 --edit-rate 20
dpkg --purge meshdb
is_listening 7470 && false
[[ -s /var/lib/meshdb/identity ]]
echo "all checks passed"
