# shellcheck shell=bash
# The tests of ccache and sccache, for scripts/test-cache-clients.

install_ccache() { install_packages cache-clients/ccache ccache=4.14; }
install_sccache() { install_packages cache-clients/sccache sccache=0.11.0; }

test_ccache() {
  unset "${!CCACHE_@}"
  local -x CCACHE_REMOTE_STORAGE
  CCACHE_REMOTE_STORAGE=http://$(create_token ccache/)@${endpoints[1]#http://}/v1/files/ccache
  echo 'int main(void) { return 0; }' >main.c
  CCACHE_DIR=$PWD/first ccache gcc -c main.c
  mv main.o expected.o
  CCACHE_DIR=$PWD/second ccache gcc -c main.c
  CCACHE_DIR=$PWD/second ccache --print-stats | grep -Fx $'remote_storage_hit\t1'
  cmp expected.o main.o
}

test_sccache() {
  unset "${!SCCACHE_@}"
  export SCCACHE_ENDPOINT=${endpoints[2]} SCCACHE_REGION=us-east-1 SCCACHE_BUCKET=cache SCCACHE_S3_KEY_PREFIX=sccache
  export SCCACHE_SERVER_UDS=$PWD/socket AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
  IFS=: read -r AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY < <(create_token cache/sccache/)
  dedupvol put -q - cache/sccache/.keep </dev/null # A bucket exists while it holds a path.
  echo 'int main(void) { return 0; }' >main.c
  sccache --start-server
  trap 'sccache --stop-server >/dev/null' EXIT
  sccache gcc -c main.c
  wait_until has_sccache_statistic '"cache_writes":1'
  mv main.o expected.o
  sccache gcc -c main.c
  has_sccache_statistic '"cache_hits":{"counts":{"C/C++":1}'
  cmp expected.o main.o
}

has_sccache_statistic() { [[ $(sccache --show-stats --stats-format json) == *"$1"* ]]; }
