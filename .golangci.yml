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
      # Each rule keeps one layer out of all the layers below it.
      rules:
        below-rpc:
          files: ["**/internal/{core,codec}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/rpc
            - pkg: github.com/wutong-build/dedupvol/internal/transport
        below-storage:
          files: ["**/internal/{core,codec,rpc,transport}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/blob
            - pkg: github.com/wutong-build/dedupvol/internal/shard
        below-services:
          files: ["**/internal/{core,codec,rpc,transport,blob,shard}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/namespace
            - pkg: github.com/wutong-build/dedupvol/internal/index
            - pkg: github.com/wutong-build/dedupvol/internal/content
            - pkg: github.com/wutong-build/dedupvol/internal/control
        below-volume:
          files: ["**/internal/{core,codec,rpc,transport,blob,shard,namespace,index,content,control}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/volume
        below-api:
          files: ["**/internal/{core,codec,rpc,transport,blob,shard,namespace,index,content,control,volume}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/api
        below-node:
          files: ["**/internal/{core,codec,rpc,transport,blob,shard,namespace,index,content,control,volume,api}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/node
