# Functions of the scripts in this directory. Sourcing it changes to the repository root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

build_packages=(
  cmake ninja-build ccache clang-19 lld-19
  librocksdb-dev libgflags-dev libsnappy-dev zlib1g-dev libbz2-dev liblz4-dev libzstd-dev
  libssl-dev libxxhash-dev libabsl-dev libjemalloc-dev libboost1.81-dev
  libcli11-dev libtomlplusplus-dev nlohmann-json3-dev libfmt-dev libspdlog-dev
  libgtest-dev libgmock-dev libfuse3-dev fuse3
)
# The suppressions of ThreadSanitizer match nothing without the symbolizer of llvm-19.
test_packages=(
  openssl procps curl xz-utils python3-pytest libclang-rt-19-dev llvm-19 spin gcc
  util-linux mount iproute2 nftables strace acl attr e2fsprogs sqlite3 liblmdb0 liburing-dev
)
# Unlike version 19, clang-tidy 22 skips system headers, which makes it three times faster.
lint_packages=(flake8 mypy clang-format-19 clang-tidy-22 libclang-rt-22-dev)
installed_targets=(fieldlockd fieldlock fieldlock-bench fieldlock_shared fieldlock_python)
configure_options=()

# Adds the Python package to the build, and its dependencies to build_packages.
enable_python() {
  build_packages+=(python3-dev pybind11-dev)
  configure_options+=(-DFIELDLOCK_PYTHON=ON)
}

# Installs those of the given Debian packages that are missing.
install_packages() {
  local package missing_packages=() root_prefix=()
  for package in "$@"; do
    [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
      missing_packages+=("$package")
  done
  ((${#missing_packages[@]} > 0)) || return 0
  if ((EUID != 0)); then
    if ! command -v sudo >/dev/null; then
      echo "sudo is not installed. As root, run: apt-get install ${missing_packages[*]}" >&2
      return 1
    fi
    root_prefix=(sudo)
  fi
  echo "Installing ${missing_packages[*]}"
  # An unreachable third-party source fails the update, but not the installation.
  "${root_prefix[@]}" apt-get update -qq || true
  "${root_prefix[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing_packages[@]}"
}

# Exports FIELDLOCK_MINIO, the S3 server of the tests, unless it is set. Fails if it cannot install one.
install_s3_server() {
  local prefix=$PWD/build/minio
  [[ -z ${FIELDLOCK_MINIO:-} ]] || return 0
  [[ -x $prefix/bin/minio ]] ||
    micromamba create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge minio-server || return 1
  export FIELDLOCK_MINIO=$prefix/bin/minio
}

# Usage: configure_preset PRESET [CMAKE_OPTION...]
configure_preset() {
  cmake --preset "$@" "${configure_options[@]}" --log-level=WARNING >/dev/null
}

# Usage: build_preset PRESET [TARGET...]. It allows 1 GiB of memory for each compiler process.
build_preset() {
  local preset=$1 core_count memory_gib
  shift
  core_count=$(nproc)
  memory_gib=$(awk '/^MemTotal:/ { print int($2 / 1048576) + 1 }' /proc/meminfo)
  configure_preset "$preset"
  cmake --build --preset "$preset" --parallel $((core_count < memory_gib ? core_count : memory_gib)) \
    --target "${@:-all}"
}
