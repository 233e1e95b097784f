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
      # One rule for each layer of docs/architecture.md keeps it out of all the layers below it.
      rules:
        below-test-packages:
          files: ["**/internal/{core,codec,rpc,transport,database,auth,traffic,shard,blob,namespace,index,control,content,fence,repair,volume,maintenance,balance,retention,fsck,node,api,server,faultinject,cli,bench,localcluster}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/simulation
            - pkg: github.com/wutong-build/dedupvol/internal/nativetest
            - pkg: github.com/wutong-build/dedupvol/internal/history
        below-commands:
          files: ["**/internal/{core,codec,rpc,transport,database,auth,traffic,shard,blob,namespace,index,control,content,fence,repair,volume,maintenance,balance,retention,fsck,node,api,server,faultinject}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/cli
            - pkg: github.com/wutong-build/dedupvol/internal/bench
            - pkg: github.com/wutong-build/dedupvol/internal/localcluster
        below-server:
          files: ["**/internal/{core,codec,rpc,transport,database,auth,traffic,shard,blob,namespace,index,control,content,fence,repair,volume,maintenance,balance,retention,fsck,node,api}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/server
            - pkg: github.com/wutong-build/dedupvol/internal/faultinject
        below-front-ends:
          files: ["**/internal/{core,codec,rpc,transport,database,auth,traffic,shard,blob,namespace,index,control,content,fence,repair,volume,maintenance,balance,retention,fsck,node}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/api
        below-assembly:
          files: ["**/internal/{core,codec,rpc,transport,database,auth,traffic,shard,blob,namespace,index,control,content,fence,repair,volume,maintenance,balance,retention,fsck}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/node
        below-background:
          files: ["**/internal/{core,codec,rpc,transport,database,auth,traffic,shard,blob,namespace,index,control,content,fence,repair,volume}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/maintenance
            - pkg: github.com/wutong-build/dedupvol/internal/balance
            - pkg: github.com/wutong-build/dedupvol/internal/retention
            - pkg: github.com/wutong-build/dedupvol/internal/fsck
        below-coordinator:
          files: ["**/internal/{core,codec,rpc,transport,database,auth,traffic,shard,blob,namespace,index,control,content,fence,repair}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/volume
        below-repair:
          files: ["**/internal/{core,codec,rpc,transport,database,auth,traffic,shard,blob,namespace,index,control,content,fence}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/repair
        below-services:
          files: ["**/internal/{core,codec,rpc,transport,database,auth,traffic,shard,blob}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/namespace
            - pkg: github.com/wutong-build/dedupvol/internal/index
            - pkg: github.com/wutong-build/dedupvol/internal/control
            - pkg: github.com/wutong-build/dedupvol/internal/content
            - pkg: github.com/wutong-build/dedupvol/internal/fence
        below-storage:
          files: ["**/internal/{core,codec,rpc,transport,database,auth,traffic}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/shard
            - pkg: github.com/wutong-build/dedupvol/internal/blob
        below-infrastructure:
          files: ["**/internal/{core,codec}/**", "!$test"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal/rpc
            - pkg: github.com/wutong-build/dedupvol/internal/transport
            - pkg: github.com/wutong-build/dedupvol/internal/database
            - pkg: github.com/wutong-build/dedupvol/internal/auth
            - pkg: github.com/wutong-build/dedupvol/internal/traffic
        unlayered:
          files: ["**/internal/**", "!**/internal/{core,codec,rpc,transport,database,auth,traffic,shard,blob,namespace,index,control,content,fence,repair,volume,maintenance,balance,retention,fsck,node,api,server,faultinject,cli,bench,localcluster,simulation,nativetest,history}/**"]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal
              desc: add the importing package to a layer first
        client:
          files: ["**/client/*.go", "!$test"]
          list-mode: lax
          allow: [github.com/wutong-build/dedupvol/internal/api/wire]
          deny:
            - pkg: github.com/wutong-build/dedupvol/internal
              desc: programs that use the client must not link the server
