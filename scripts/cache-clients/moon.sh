# shellcheck shell=bash
# The tests of moon, for scripts/test-cache-clients.

install_moon() { install_npm_packages cache-clients/moon @moonrepo/cli@2.6.10; }

# run_moon_twice COMPRESSION runs a task, and restores its outputs from the cache in a second checkout.
run_moon_twice() {
  local -x DEDUPVOL_CACHE_TOKEN
  DEDUPVOL_CACHE_TOKEN=$(create_token "cache/moon-$1/" | tr : .)
  mkdir -p first/.moon first/app
  cat >first/.moon/workspace.yml <<EOF
projects: [app]
telemetry: false
remote:
  host: grpc://${endpoints[1]#http://}
  auth: {token: DEDUPVOL_CACHE_TOKEN}
  cache: {instanceName: cache/moon-$1, compression: $1, verifyIntegrity: true}
EOF
  cat >first/app/moon.yml <<'EOF'
tasks:
  build:
    command: sh build.sh
    inputs: [build.sh]
    outputs: [dist]
EOF
  # The outputs need several batches and a stream. A second execution would write other bytes.
  cat >first/app/build.sh <<'EOF'
mkdir -p dist/small
head -c 9000000 /dev/urandom | split -b 30000 - dist/small/
head -c 6000000 /dev/urandom | base64 >dist/large
: >dist/empty
echo built
EOF
  git -C first init --quiet --initial-branch=master
  git -C first add .
  git -C first -c user.name=test -c user.email=test@example.com commit --quiet --message 'Add the project'
  git clone --quiet first second
  (cd first && moon --log warn run app:build) 2>&1 | tee build.log
  (cd second && moon --log warn run app:build) 2>&1 | tee --append build.log | grep 'cached from remote'
  expect_failure grep WARN build.log
  diff --recursive first/app/dist second/app/dist
}

test_moon() { run_moon_twice zstd; }
test_moon_uncompressed() { run_moon_twice none; }
