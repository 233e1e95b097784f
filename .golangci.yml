version: "2"

run:
  allow-parallel-runners: true

formatters:
  enable: [gofumpt]

linters:
  default: standard
  enable:
    - bidichk
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocritic
    - intrange
    - misspell
    - modernize
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  exclusions:
    presets: [std-error-handling]
  settings:
    depguard:
      # One rule for each layer of docs/internals/architecture.md keeps it out of all the layers below it.
      rules:
        below-testsupport:
          files: ["**/internal/{core,platform,storage,service,coordinator,background,node,api,server,command}/**", "!$test", "!**/internal/server/faultinject.go"]
          deny: [{pkg: github.com/wutong-build/dedupvol/internal/testsupport}]
        below-command:
          files: ["**/internal/{core,platform,storage,service,coordinator,background,node,api,server}/**", "!$test"]
          deny: [{pkg: github.com/wutong-build/dedupvol/internal/command}]
        below-server:
          files: ["**/internal/{core,platform,storage,service,coordinator,background,node,api}/**", "!$test"]
          deny: [{pkg: github.com/wutong-build/dedupvol/internal/server}]
        below-api:
          files: ["**/internal/{core,platform,storage,service,coordinator,background,node}/**", "!$test"]
          deny: [{pkg: github.com/wutong-build/dedupvol/internal/api}]
        below-node:
          files: ["**/internal/{core,platform,storage,service,coordinator,background}/**", "!$test"]
          deny: [{pkg: github.com/wutong-build/dedupvol/internal/node}]
        below-background:
          files: ["**/internal/{core,platform,storage,service,coordinator}/**", "!$test"]
          deny: [{pkg: github.com/wutong-build/dedupvol/internal/background}]
        below-coordinator:
          files: ["**/internal/{core,platform,storage,service}/**", "!$test"]
          deny: [{pkg: github.com/wutong-build/dedupvol/internal/coordinator}]
        below-service:
          files: ["**/internal/{core,platform,storage}/**", "!$test"]
          deny: [{pkg: github.com/wutong-build/dedupvol/internal/service}]
        below-storage:
          files: ["**/internal/{core,platform}/**", "!$test"]
          deny: [{pkg: github.com/wutong-build/dedupvol/internal/storage}]
        below-platform:
          files: ["**/internal/core/**", "!$test"]
          deny: [{pkg: github.com/wutong-build/dedupvol/internal/platform}]
        unlayered:
          files: ["**/internal/**", "!**/internal/{core,platform,storage,service,coordinator,background,node,api,server,command,testsupport}/**"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal
              desc: move the importing package into a layer first
        access:
          files: ["**/internal/api/{access,registry,uploads}/*.go", "!$test"]
          deny:
            - pkg: net/http
              desc: every protocol shares this package
            - pkg: github.com/wutong-build/dedupvol/internal/api$
              desc: every protocol shares this package
        tree:
          files: ["**/internal/core/tree/*.go", "!$test"]
          list-mode: strict
          allow: [$gostd]
        client:
          files: ["**/client/*.go", "!$test"]
          list-mode: lax
          allow: [github.com/wutong-build/dedupvol/internal/api/wire, github.com/wutong-build/dedupvol/internal/core/tree]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal
              desc: programs that use the client must not link the server
