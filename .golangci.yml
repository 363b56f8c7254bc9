version: "2"

run:
  allow-parallel-runners: true
  build-tags:
    - byzantine
    - long
    - multicore
    - promises

linters:
  default: standard
  enable:
    - errorlint
    - misspell
    - unconvert
  exclusions:
    presets:
      - std-error-handling

formatters:
  enable:
    - gofmt
    - goimports
