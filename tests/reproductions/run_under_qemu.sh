#!/bin/bash
# Usage: KERNEL_DIRECTORY=DIRECTORY [CORE_COUNT=2] run_under_qemu.sh COMMAND [ARGUMENT...]
#
# Runs COMMAND on a Debian kernel for x86-64 under QEMU's software emulation, and exits with its exit code. The guest
# has the host's root file system, read-only, an empty ext4 under TMPDIR, and only a loopback interface. It needs the
# packages qemu-system-x86, busybox-static and kmod. KERNEL_DIRECTORY holds the unpacked kernel package:
#   apt-get download linux-image-6.1.0-61-amd64 && dpkg -x linux-image-*.deb "$KERNEL_DIRECTORY"
set -euo pipefail

exit_with_error() {
  echo "ERROR run_under_qemu: $1"
  exit 2
}

[[ $# -ge 1 && -n ${KERNEL_DIRECTORY:-} ]] || exit_with_error "pass a command, and set KERNEL_DIRECTORY"
kernel_paths=("$KERNEL_DIRECTORY"/boot/vmlinuz-*)
[[ -f ${kernel_paths[0]} ]] || exit_with_error "KERNEL_DIRECTORY=$KERNEL_DIRECTORY has no boot/vmlinuz-*"
kernel_version=${kernel_paths[0]##*/vmlinuz-}
[[ -f $KERNEL_DIRECTORY/lib/modules/$kernel_version/modules.dep ]] || depmod -b "$KERNEL_DIRECTORY" "$kernel_version"

temporary_directory=$(realpath "$(mktemp -d)")
trap 'rm -rf "$temporary_directory"' EXIT
chmod 755 "$temporary_directory"
initramfs_directory=$temporary_directory/initramfs
mkdir -p "$initramfs_directory/host" "$temporary_directory/scratch"
mkfs.ext4 -q "$temporary_directory/disk" 32G >/dev/null

cp /bin/busybox "$initramfs_directory"
{
  echo '#!/busybox sh'
  modprobe -d "$KERNEL_DIRECTORY" -S "$kernel_version" --show-depends -a virtio_pci virtio_blk 9pnet_virtio 9p ext4 fuse loop overlay |
    awk '$1 == "insmod" && !seen[$2]++ { print $2 }' | while read -r module_path; do
    cp "$module_path" "$initramfs_directory"
    echo "/busybox insmod /${module_path##*/}"
  done
  echo '/busybox mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /host'
  echo "exec /busybox switch_root /host '$temporary_directory/init'"
} >"$initramfs_directory/init"

{
  echo '#!/bin/bash'
  printf 'export %q\n' "PATH=$PATH" "FIELDLOCK_PREFIX=${FIELDLOCK_PREFIX:-}" "TMPDIR=$temporary_directory/scratch"
  printf 'cd %q\n' "$PWD"
  echo "set -- $(printf '%q ' "$@")"
  cat <<'INIT'
[[ $$ == 1 ]] || exit 2  # This file powers the machine off, so it may run only as the guest's init.
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t fusectl fusectl /sys/fs/fuse/connections
mount -t devtmpfs devtmpfs /dev
mount -t tmpfs tmpfs /run
mkdir /dev/shm && mount -t tmpfs tmpfs /dev/shm
ln -s /proc/self/fd /dev/fd
chmod 666 /dev/fuse
mount /dev/vda "$TMPDIR" && chmod 1777 "$TMPDIR"
ip link set lo up
"$@" </dev/null 2>&1 | cat
echo "command_exit_code=${PIPESTATUS[0]}"
busybox poweroff -fn
INIT
} >"$temporary_directory/init"
chmod +x "$initramfs_directory/init" "$temporary_directory/init"
(cd "$initramfs_directory" && find . | busybox cpio -o -H newc 2>/dev/null) >"$temporary_directory/initramfs.cpio"

qemu-system-x86_64 -accel tcg -cpu max,-avx,-avx2,-erms -smp "${CORE_COUNT:-2}" -m 4G -nodefaults -display none -no-reboot \
  -serial stdio -kernel "${kernel_paths[0]}" -initrd "$temporary_directory/initramfs.cpio" \
  -append 'console=ttyS0 quiet panic=-1 mitigations=off' \
  -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
  -drive "file=$temporary_directory/disk,format=raw,if=virtio,cache=unsafe" </dev/null |
  sed -u 's/\r//' | tee "$temporary_directory/console.log"

exit_code=$(sed -n 's/^command_exit_code=//p' "$temporary_directory/console.log")
[[ -n $exit_code ]] || exit_with_error "the guest stopped before $1 finished"
exit "$exit_code"
