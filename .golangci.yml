version: "2"

run:
  tests: true
  allow-parallel-runners: true

linters:
  default: none
  enable:
    - errcheck
    - errorlint
    - gocyclo # No function has a cyclomatic complexity above 30.
    - govet
    - ineffassign
    - misspell
    - revive
    - staticcheck
    - unconvert
    - unused
  exclusions:
    presets:
      # Unchecked Close, Flush, Remove and print calls.
      - std-error-handling

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
