# shellcheck shell=bash
# The tests of Bazel, for scripts/test-cache-clients.

install_bazel() { install_packages cache-clients/bazel bazel=9.0.0 traefik=3.7.1; }

# bazel runs conda-forge's binary without its wrapper, which would start a JVM for each command.
bazel() {
  local prefix=$cache_directory/cache-clients/bazel
  CONDA_PREFIX=$prefix JAVA_HOME=$prefix/lib/jvm bazel-real --output_user_root="$prefix/share/bazel" "$@"
}

# create_bazel_workspace writes a workspace that needs no module from Bazel's central registry, and enters it.
create_bazel_workspace() {
  mkdir -p tools/tools workspace
  echo 'module(name = "bazel_tools")' >tools/MODULE.bazel
  echo 'platform(name = "host_platform")' >tools/tools/BUILD
  : >workspace/MODULE.bazel
  cat >workspace/.bazelrc <<EOF
startup --output_base=$PWD/output --max_idle_secs=60
common --override_repository=bazel_tools=$PWD/tools --registry=file://$PWD/tools --repository_disable_download
common --incompatible_autoload_externally= --noshow_progress
build --spawn_strategy=local
EOF
  cat >workspace/rules.bzl <<'EOF'
def _run(ctx):
    declare = ctx.actions.declare_directory if ctx.attr.is_directory else ctx.actions.declare_file
    output = declare(ctx.label.name)
    ctx.actions.run_shell(
        inputs = ctx.files.srcs,
        outputs = [output],
        command = ctx.attr.command,
        arguments = [file.path for file in ctx.files.srcs],
        env = {"OUTPUT": output.path, "PATH": "/bin:/usr/bin", "SALT": ctx.var.get("salt", "")},
    )
    return [DefaultInfo(files = depset([output]))]

run = rule(_run, attrs = {
    "srcs": attr.label_list(allow_files = True),
    "command": attr.string(default = 'cat "$@" >$OUTPUT'),
    "is_directory": attr.bool(),
})
EOF
  cd workspace || return
  cat >BUILD <<'EOF'
load(":rules.bzl", "run")

run(name = "library", srcs = ["library.in"])
run(name = "program", srcs = [":library", "program.in"])
run(
    name = "headers",
    command = "mkdir -p $OUTPUT/a/b && split -l 100 $1 $OUTPUT/a/b/ && : >$OUTPUT/empty && echo generated",
    is_directory = True,
    srcs = ["headers.in"],
)
[run(name = source + ".out", srcs = [source]) for source in glob(["inputs/*"], allow_empty = True)]
filegroup(name = "copies", srcs = [source + ".out" for source in glob(["inputs/*"], allow_empty = True)])
EOF
  head -c $((3 << 20)) /dev/urandom >library.in
  echo first >program.in
  seq 10000 >headers.in
}

# use_grpc_cache ADDRESS INSTANCE TOKEN adds the settings of docs/ci.md.
use_grpc_cache() {
  cat >>.bazelrc <<EOF
build --remote_cache=grpc://$1 --remote_instance_name=$2 --remote_cache_compression
build --remote_header=authorization="Bearer $3"
EOF
}

# build_with_bazel EXPECTED_SUMMARY ARGUMENT...
build_with_bazel() {
  bazel build "${@:2}" 2>&1 | tee ../build.log
  grep -q "processes: .*$1" ../build.log
  expect_failure grep 'WARNING: Remote' ../build.log
}

# sum_metric ENDPOINT PATTERN adds the series that match PATTERN.
sum_metric() {
  curl --silent --fail --noproxy '*' "$1/-/metrics" | awk -v pattern="$2" '$0 ~ pattern { sum += $NF } END { printf "%d\n", sum }'
}

test_bazel() {
  local uploaded_bytes='^dedupvol_http_received_bytes_total.*"write"' old_size
  create_bazel_workspace
  trap 'bazel shutdown' EXIT
  use_grpc_cache "${endpoints[0]#http://}" cache/bazel "$(create_token cache/bazel/ | tr : .)"
  build_with_bazel '3 local' :program :headers
  bazel clean
  build_with_bazel '3 remote cache hit' :program :headers
  cat library.in program.in | cmp - bazel-bin/program
  cat bazel-bin/headers/a/b/* | cmp - headers.in
  grep -x generated ../build.log

  # New action keys with the same outputs upload no output.
  old_size=$(sum_metric "${endpoints[0]}" "$uploaded_bytes")
  build_with_bazel '3 local' --define salt=1 :program :headers
  (($(sum_metric "${endpoints[0]}" "$uploaded_bytes") < old_size + 10000))

  # A result of which one output is gone is a miss, and the build restores that output.
  dedupvol rm "cache/bazel/cas/$(sha256sum <library.in | cut -d' ' -f1)"
  dedupvol rm "cache/bazel/cas/$(seq 100 | sha256sum | cut -d' ' -f1)"
  bazel clean
  build_with_bazel '1 remote cache hit.* 2 local' :program :headers

  # Retention leaves what a hit has named, although Bazel has not downloaded it.
  bazel clean
  build_with_bazel '2 remote cache hit' --noremote_cache_compression :program
  test ! -e bazel-bin/library
  dedupvol put -q - cache/bazel/unused </dev/null
  dedupvol retention set cache/bazel/ 1s
  wait_until has_empty_output dedupvol ls cache/bazel/unused
  echo second >program.in
  build_with_bazel '1 local' --experimental_remote_cache_eviction_retries=0 :program
  cat library.in program.in | cmp - bazel-bin/program
  dedupvol retention rm cache/bazel/

  # A token without write gets hits, and one for another prefix is refused.
  bazel clean
  use_grpc_cache "${endpoints[1]#http://}" cache/bazel "$(dedupvol token derive --ttl 1h --allow read:cache/bazel/)"
  sed -i '0,/remote_header/{//d}' .bazelrc
  build_with_bazel '2 remote cache hit' --noremote_upload_local_results :program
  bazel clean
  expect_failure bazel build --remote_instance_name=other :program 2>&1 | grep PERMISSION_DENIED
}

# Bazel starts all uploads of an action at once. These need more memory than a node has.
test_bazel_large_directory() {
  create_bazel_workspace
  trap 'bazel shutdown' EXIT
  use_grpc_cache "${endpoints[2]#http://}" cache/large "$(create_token cache/large/ | tr : .)"
  cat >>BUILD <<'EOF'
run(name = "large", command = "mkdir -p $OUTPUT && head -c 800M /dev/urandom | split -a 3 -b 1300K - $OUTPUT/", is_directory = True)
EOF
  build_with_bazel '1 local' :large
  cat bazel-bin/large/* | cksum >../expected
  bazel clean
  build_with_bazel '1 remote cache hit' :large
  cat bazel-bin/large/* | cksum | cmp - ../expected
  bazel clean
  dedupvol rm -r cache/large/
}

# start_load_balancer PORT passes TCP connections to the nodes that accept them. It sets balancer_pid.
start_load_balancer() {
  local servers
  servers=$(printf '{address: "%s"},' "${endpoints[@]#http://}")
  cat >routes.yaml <<EOF
tcp:
  routers: {cache: {rule: "HostSNI(\`*\`)", service: cache}}
  services: {cache: {loadBalancer: {servers: [$servers], healthCheck: {interval: 1s}}}}
EOF
  traefik --global.checknewversion=false --global.sendanonymoususage=false \
    "--entrypoints.cache.address=127.0.0.1:$1" --providers.file.filename=routes.yaml &
  balancer_pid=$!
  wait_until curl --silent --fail --noproxy '*' --output /dev/null "http://127.0.0.1:$1/-/ready"
}

# kill_serving_node OPERATION kills the first node that has finished 40 further calls of OPERATION.
# It fails if the build has ended by then.
kill_serving_node() {
  local pattern="^dedupvol_http_requests_total.*\"reapi\",operation=\"$1\"" index old_counts=() deadline=$((SECONDS + 120))
  for index in "${!endpoints[@]}"; do old_counts+=("$(sum_metric "${endpoints[index]}" "$pattern")"); done
  while ((SECONDS < deadline)); do
    for index in "${!endpoints[@]}"; do
      if (($(sum_metric "${endpoints[index]}" "$pattern") >= old_counts[index] + 40)); then
        kill -KILL "$(<"$work_directory/cluster/node-$((index + 1))/pid")"
        expect_failure grep 'Build completed' ../build.log
        return
      fi
    done
  done
  return 1
}

# build_with_a_kill OPERATION EXPECTED_SUMMARY ARGUMENT...
build_with_a_kill() {
  local killer_pid
  kill_serving_node "$1" &
  killer_pid=$!
  build_with_bazel "${@:2}"
  wait "$killer_pid"
  dedupvol cluster up --dir "$work_directory/cluster"
}

test_bazel_killed_node() {
  local port=$((${endpoints[0]##*:} + 20)) index balancer_pid
  start_load_balancer "$port"
  create_bazel_workspace
  # shellcheck disable=SC2064
  trap "kill $balancer_pid; bazel shutdown" EXIT
  use_grpc_cache "127.0.0.1:$port" cache/killed "$(create_token cache/killed/ | tr : .)"
  mkdir inputs
  for index in {1..600}; do head -c $((index % 20 ? index * 500 : 5 << 20)) /dev/urandom >"inputs/$index"; done

  build_with_a_kill update_action_result '600 local' --jobs=4 :copies
  bazel clean
  build_with_a_kill get_action_result '600 remote cache hit' --jobs=4 :copies
  for index in {1..600}; do cmp "inputs/$index" "bazel-bin/inputs/$index.out"; done
}

test_bazel_http() {
  local library_path old_record
  create_bazel_workspace
  trap 'bazel shutdown' EXIT
  echo "build --remote_cache=http://$(create_token bazel/)@${endpoints[0]#http://}/v1/files/bazel" >>.bazelrc
  build_with_bazel '2 local' :program
  bazel clean
  build_with_bazel '2 remote cache hit' :program
  cat library.in program.in | cmp - bazel-bin/program

  # The hit did not download the library. It must remain readable after its entry in ac/ has expired.
  test ! -e bazel-bin/library
  expire_prefix bazel/ac/
  echo second >program.in
  build_with_bazel '1 local' :program
  cat library.in program.in | cmp - bazel-bin/program

  # A new entry in ac/ must restart the age of an output that cas/ already has.
  library_path=bazel/cas/$(sha256sum <library.in | cut -d' ' -f1)
  old_record=$(dedupvol ls --json "$library_path" | grep modified)
  bazel clean
  build_with_bazel '1 local' :library
  dedupvol ls --json "$library_path" | grep -vFx "$old_record"

  expire_prefix bazel/ac/
  expire_prefix bazel/cas/ --since-read
  bazel clean
  build_with_bazel '2 local' :program
}
