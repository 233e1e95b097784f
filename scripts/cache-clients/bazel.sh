# shellcheck shell=bash
# The tests of Bazel, for scripts/test-cache-clients.

install_bazel() { install_packages cache-clients/bazel bazel=9.0.0; }

# create_bazel_workspace writes a workspace that needs no module from Bazel's central registry.
create_bazel_workspace() {
  mkdir -p tools/tools workspace
  echo 'module(name = "bazel_tools")' >tools/MODULE.bazel
  echo 'platform(name = "host_platform")' >tools/tools/BUILD
  : >workspace/MODULE.bazel
  cat >workspace/.bazelrc <<EOF
startup --batch --output_user_root=$PWD/output
common --override_repository=bazel_tools=$PWD/tools --registry=file://$PWD/tools --repository_disable_download
common --incompatible_autoload_externally= --noshow_progress
build --spawn_strategy=local
build --remote_cache=http://$(create_token bazel/)@${endpoints[0]#http://}/v1/files/bazel
EOF
  cat >workspace/concatenate.bzl <<'EOF'
def _concatenate(ctx):
    output = ctx.actions.declare_file(ctx.label.name)
    paths = " ".join([file.path for file in ctx.files.srcs])
    ctx.actions.run_shell(inputs = ctx.files.srcs, outputs = [output], command = "cat %s >%s" % (paths, output.path))
    return [DefaultInfo(files = depset([output]))]

concatenate = rule(_concatenate, attrs = {"srcs": attr.label_list(allow_files = True)})
EOF
  cat >workspace/BUILD <<'EOF'
load(":concatenate.bzl", "concatenate")

concatenate(name = "library", srcs = ["library.in"])
concatenate(name = "program", srcs = [":library", "program.in"])
EOF
  head -c $((3 << 20)) /dev/urandom >workspace/library.in
  echo first >workspace/program.in
}

# build_with_bazel EXPECTED_SUMMARY ARGUMENT...
build_with_bazel() {
  bazel build "${@:2}" 2>&1 | tee ../build.log
  grep -q "processes: .*$1" ../build.log
  expect_failure grep 'WARNING: Remote' ../build.log
}

test_bazel() {
  local library_path old_record
  local -x CONDA_PREFIX=$cache_directory/cache-clients/bazel
  local -x JAVA_HOME=$CONDA_PREFIX/lib/jvm
  create_bazel_workspace
  cd workspace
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
