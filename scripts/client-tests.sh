# shellcheck shell=bash
# Functions shared by the test-*-clients scripts, which source this file from the repository root.

cache_directory=${XDG_CACHE_HOME:-$HOME/.cache}/dedupvol
PATH=$PWD/bin:$PATH

# install_packages ENVIRONMENT PACKAGE... installs conda-forge packages, each NAME or NAME=VERSION, prints their
# versions and extends PATH.
install_packages() {
  local prefix=$cache_directory/$1 packages=("${@:2}") package
  if ! grep -qsFx "${packages[*]}" "$prefix/packages"; then
    micromamba create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "${packages[@]}"
    echo "${packages[*]}" >"$prefix/packages"
  fi
  for package in "${packages[@]}"; do
    basename "$prefix/conda-meta/${package%%=*}"-[0-9]*.json .json
  done
  PATH=$prefix/bin:$PATH
}

# install_npm_packages ENVIRONMENT NAME@VERSION... installs npm packages and extends PATH.
install_npm_packages() {
  local prefix=$cache_directory/$1 packages=("${@:2}")
  if ! grep -qsFx "${packages[*]}" "$prefix/packages"; then
    npm install --no-audit --no-fund --prefix "$prefix" "${packages[@]}"
    echo "${packages[*]}" >"$prefix/packages"
  fi
  PATH=$prefix/node_modules/.bin:$PATH
}

# start_cluster DEFAULT_BASE_PORT [SERVE_FLAG...] starts four nodes, which stop when the script exits.
# It sets work_directory and endpoints, and replaces the user's client configuration with the cluster's.
start_cluster() {
  work_directory=$(mktemp -d)
  trap 'dedupvol cluster down --dir "$work_directory/cluster"; chmod -R u+w "$work_directory"; rm -rf "$work_directory"' EXIT
  unset "${!AWS_@}" "${!DEDUPVOL_@}" "${!XDG_@}"
  export HOME=$work_directory AWS_EC2_METADATA_DISABLED=true
  dedupvol cluster up --dir "$work_directory/cluster" --nodes 4 --base-port "${BASE_PORT:-$1}" -- "${@:2}"
  # shellcheck source=/dev/null
  source "$work_directory/cluster/env"
  IFS=, read -ra endpoints <<<"$DEDUPVOL_ENDPOINTS"
}

# run_tests NAME... runs each function test_NAME in a subshell, in an empty directory.
run_tests() {
  local test_name
  for test_name in "$@"; do
    echo "== $test_name"
    mkdir "$work_directory/$test_name"
    (
      cd "$work_directory/$test_name"
      "test_$test_name"
    )
  done
  echo PASS
}

list_tests() { compgen -A function test_ | cut -d_ -f2-; }

expect_failure() {
  if "$@"; then
    echo "expected a failure: $*" >&2
    return 1
  fi
}

# wait_until COMMAND... repeats COMMAND until it succeeds, with a timeout of 120 s.
wait_until() {
  local deadline=$((SECONDS + 120))
  until "$@"; do
    if ((SECONDS > deadline)); then
      echo "timeout while waiting for: $*" >&2
      return 1
    fi
    sleep 0.5
  done
}

# has_empty_output COMMAND... succeeds if COMMAND succeeds and prints nothing.
has_empty_output() {
  local output
  output=$("$@") && [[ -z $output ]]
}
