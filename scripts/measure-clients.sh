#!/usr/bin/env bash
# Prints the seconds that dedupvol, aws and crane take for a tree of files and for 512 MiB, on a new cluster.
#
#   [BASE_PORT=PORT] measure-clients.sh    requires bin/dedupvol, aws and crane
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
directory=$(mktemp -d "$repository/bin/clients.XXXXXX")
toolchain=$(go env GOROOT)
PATH=$repository/bin:$PATH
unset DEDUPVOL_TOKEN_FILE
trap 'dedupvol cluster down --dir "$directory/cluster" >/dev/null && rm -rf "$directory"' EXIT

# print_seconds LABEL COMMAND...
print_seconds() {
  local TIMEFORMAT="$1: %2R"
  { time "${@:2}" &>output.log; } 2>&1 || { cat output.log >&2 && exit 1; }
}

cd "$directory"
dedupvol cluster up --dir cluster --base-port "${BASE_PORT:-11700}" >/dev/null
# shellcheck source=/dev/null
source cluster/env
readonly endpoint=$AWS_ENDPOINT_URL registry=${AWS_ENDPOINT_URL#http://}
export AWS_EC2_METADATA_DISABLED=true DOCKER_CONFIG=$directory

print_seconds 'put -r, new' dedupvol put -r "$toolchain" trees/first
print_seconds 'put -r, duplicate' dedupvol put -r "$toolchain" trees/second
print_seconds 'get -r' dedupvol get -r trees/first downloaded
print_seconds 'cp -r' dedupvol cp -r trees/first trees/third
print_seconds 'ls -r' dedupvol ls -r trees/first/
print_seconds 'rm -r' dedupvol rm -r trees/third

head --bytes 512M /dev/urandom >content
print_seconds 'aws, new' aws --endpoint-url "$endpoint" s3 cp content s3://trees/new
print_seconds 'aws, duplicate' aws --endpoint-url "$endpoint" s3 cp content s3://trees/duplicate
print_seconds 'aws, download' aws --endpoint-url "$endpoint" s3 cp s3://trees/new content.copy

head --bytes 512M /dev/urandom >content
tar --create --file layer.tar content
crane append --new_layer layer.tar --new_tag "$registry/local" --output image.tar &>output.log
crane auth login "$registry" --username "$AWS_ACCESS_KEY_ID" --password "$AWS_SECRET_ACCESS_KEY" &>output.log
print_seconds 'crane, new' crane push image.tar "$registry/new"
print_seconds 'crane, duplicate' crane push image.tar "$registry/duplicate"
print_seconds 'crane, pull' crane pull "$registry/new" pulled.tar
