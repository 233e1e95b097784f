# shellcheck shell=bash
# The tests of Nx and Turborepo, for scripts/test-cache-clients. Their telemetry, daemons and cloud services are off.

install_nx() { install_npm_packages cache-clients/nx nx@24.2.1; }
install_turbo() { install_npm_packages cache-clients/turbo turbo@2.11.20; }

# create_task_workspace writes a workspace whose task build copies app/input to app/dist/output, and adds a line to runs.
create_task_workspace() {
  export DO_NOT_TRACK=1 npm_config_update_notifier=false npm_config_offline=true
  mkdir -p workspace/app
  : >runs
  cd workspace
  echo '{"name": "root", "workspaces": ["app"], "packageManager": "npm@10.0.0"}' >package.json
  echo '{"name": "app", "scripts": {"build": "mkdir -p dist && cp input dist/output && echo >>../../runs"}}' >app/package.json
  echo '{"lockfileVersion": 3, "packages": {"": {"workspaces": ["app"]}, "app": {}}}' >package-lock.json
  printf '%s\n' dist .nx .turbo node_modules >.gitignore
  head -c $((3 << 20)) /dev/urandom >app/input
  git init --quiet
}

# expect_run_count COUNT COMMAND... runs COMMAND without a local cache, after which the task has run COUNT times in all.
expect_run_count() {
  rm -rf app/dist app/.turbo .turbo .nx "$HOME/.nx"
  "${@:2}"
  cmp app/input app/dist/output
  test "$(wc -l <../runs)" = "$1"
}

test_nx() {
  unset "${!NX_@}"
  export NX_DAEMON=false NX_NO_CLOUD=true NX_TUI=false NX_SELF_HOSTED_REMOTE_CACHE_SERVER=${endpoints[0]}/v1/nx/cache/nx
  export NX_SELF_HOSTED_REMOTE_CACHE_ACCESS_TOKEN
  create_task_workspace
  ln -s "$cache_directory/cache-clients/nx/node_modules" node_modules
  cat >nx.json <<'END'
{"neverConnectToCloud": true, "analytics": false, "targetDefaults": {"build": {"cache": true, "outputs": ["{projectRoot}/dist"]}}}
END
  NX_SELF_HOSTED_REMOTE_CACHE_ACCESS_TOKEN=$(dedupvol token create --grants read --prefix cache/nx/ reader)
  expect_run_count 1 nx build app
  NX_SELF_HOSTED_REMOTE_CACHE_ACCESS_TOKEN=$(create_token cache/nx/ | tr : .)
  expect_run_count 2 nx build app
  expect_run_count 2 nx build app

  # A full cache fails no task, and makes room for the next entry.
  dedupvol quota set cache/nx/ 3100KiB
  head -c $((1 << 20)) /dev/urandom >app/input
  wait_until expect_failure dedupvol put -q app/input cache/nx/probe
  expect_run_count 3 nx build app
  dedupvol retention set cache/nx/ --max-size 1GiB
  wait_until has_empty_output dedupvol ls cache/nx/
  expect_run_count 4 nx build app
  expect_run_count 4 nx build app
}

test_turbo() {
  unset "${!TURBO_@}"
  export TURBO_TELEMETRY_DISABLED=1 TURBO_NO_UPDATE_NOTIFIER=1 TURBO_API=${endpoints[1]}/v1/turbo/cache/turbo TURBO_TEAM=acme
  export TURBO_TOKEN TURBO_REMOTE_CACHE_SIGNATURE_KEY=0123456789abcdef0123456789abcdef
  create_task_workspace
  echo '{"remoteCache": {"signature": true}, "tasks": {"build": {"outputs": ["dist/**"]}}}' >turbo.json
  TURBO_TOKEN=$(create_token cache/turbo/ | tr : .)
  expect_run_count 1 turbo run build
  expect_run_count 1 turbo run build
  rm -rf .turbo
  turbo run build --dry-run=json | grep '"remote": true'
  TURBO_TEAM=other expect_run_count 2 turbo run build

  TURBO_TOKEN=$(dedupvol token create --grants read --prefix cache/turbo/ reader)
  expect_run_count 2 turbo run build
  echo changed >app/input
  expect_run_count 3 turbo run build
}
