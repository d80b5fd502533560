#!/usr/bin/env bash
# Usage: run.sh PACKAGE MESHBENCH ROOT
# Boots ROOT under qemu, without a network, and runs guest.sh there. ROOT is the result of
#   debootstrap --variant=minbase --include=systemd-sysv,linux-image-cloud-amd64,passwd,udev bookworm ROOT
set -euo pipefail
package=$1 meshbench=$2 root=$3

image=$(mktemp)
trap 'rm "$image"' EXIT
cp "$package" "$root/root/meshdb.deb"
install "$meshbench" "$(dirname "$0")/guest.sh" "$root/root/"
mkfs.ext4 -q -F -d "$root" "$image" 3G
output=$(timeout 30m qemu-system-x86_64 -m 4G -smp 4 -cpu max -nic none -nographic -no-reboot -drive "file=$image,format=raw,if=virtio" \
  -kernel "$root/vmlinuz" -initrd "$root/initrd.img" \
  -append 'root=/dev/vda rw console=ttyS0 quiet systemd.run=/root/guest.sh systemd.run_failure_action=poweroff' </dev/null)
echo "$output"
[[ $output == *"all checks passed"* ]]
