version: "2"

run:
  allow-parallel-runners: true
  build-tags:
    - byzantine
    - multicore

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
