version: "2"
run:
  tests: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - misspell
    - nilerr
    - unconvert
    - unparam
    - wastedassign
  settings:
    # A group of packages imports only itself and the groups above it. Tests may import any.
    depguard:
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          deny: &internal [{pkg: github.com/pelham-grid/gonogo/internal/, desc: only earlier groups may be imported}]
          allow:
            - github.com/pelham-grid/gonogo/internal/base
        domain:
          list-mode: lax
          files: ["**/internal/domain/**", "!$test"]
          deny: *internal
          allow:
            - github.com/pelham-grid/gonogo/internal/base
            - github.com/pelham-grid/gonogo/internal/domain
        link:
          list-mode: lax
          files: ["**/internal/link/**", "!$test"]
          deny: *internal
          allow:
            - github.com/pelham-grid/gonogo/internal/base
            - github.com/pelham-grid/gonogo/internal/domain
            - github.com/pelham-grid/gonogo/internal/link
        planning:
          list-mode: lax
          files: ["**/internal/planning/**", "!$test"]
          deny: *internal
          allow:
            - github.com/pelham-grid/gonogo/internal/base
            - github.com/pelham-grid/gonogo/internal/domain
            - github.com/pelham-grid/gonogo/internal/link
            - github.com/pelham-grid/gonogo/internal/planning
        overlay:
          list-mode: lax
          files: ["**/internal/overlay/**", "!$test"]
          deny: *internal
          allow:
            - github.com/pelham-grid/gonogo/internal/base
            - github.com/pelham-grid/gonogo/internal/domain
            - github.com/pelham-grid/gonogo/internal/link
            - github.com/pelham-grid/gonogo/internal/planning
            - github.com/pelham-grid/gonogo/internal/overlay
        station:
          list-mode: lax
          files: ["**/internal/station/**", "!$test"]
          deny: *internal
          allow:
            - github.com/pelham-grid/gonogo/internal/base
            - github.com/pelham-grid/gonogo/internal/domain
            - github.com/pelham-grid/gonogo/internal/link
            - github.com/pelham-grid/gonogo/internal/planning
            - github.com/pelham-grid/gonogo/internal/overlay
            - github.com/pelham-grid/gonogo/internal/station
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          deny: *internal
          allow:
            - github.com/pelham-grid/gonogo/internal/base
            - github.com/pelham-grid/gonogo/internal/domain
            - github.com/pelham-grid/gonogo/internal/link
            - github.com/pelham-grid/gonogo/internal/planning
            - github.com/pelham-grid/gonogo/internal/overlay
            - github.com/pelham-grid/gonogo/internal/station
            - github.com/pelham-grid/gonogo/internal/storage
        centre:
          list-mode: lax
          files: ["**/internal/centre/**", "!$test"]
          deny: *internal
          allow:
            - github.com/pelham-grid/gonogo/internal/base
            - github.com/pelham-grid/gonogo/internal/domain
            - github.com/pelham-grid/gonogo/internal/link
            - github.com/pelham-grid/gonogo/internal/planning
            - github.com/pelham-grid/gonogo/internal/overlay
            - github.com/pelham-grid/gonogo/internal/station
            - github.com/pelham-grid/gonogo/internal/storage
            - github.com/pelham-grid/gonogo/internal/centre
        server:
          list-mode: lax
          files: ["**/internal/server/**", "!$test"]
          deny: *internal
          allow:
            - github.com/pelham-grid/gonogo/internal/base
            - github.com/pelham-grid/gonogo/internal/domain
            - github.com/pelham-grid/gonogo/internal/link
            - github.com/pelham-grid/gonogo/internal/planning
            - github.com/pelham-grid/gonogo/internal/overlay
            - github.com/pelham-grid/gonogo/internal/station
            - github.com/pelham-grid/gonogo/internal/storage
            - github.com/pelham-grid/gonogo/internal/centre
            - github.com/pelham-grid/gonogo/internal/server
  exclusions:
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
