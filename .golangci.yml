version: "2"
linters:
  default: standard
  enable: [errorlint, lll, misspell, revive, unconvert, usestdlibvars]
  settings:
    lll: {line-length: 140}
  exclusions:
    presets: [std-error-handling]
    rules:
      # The tests of control's packages read as transcripts in the words of controltest.
      - {path: internal/control/.*_test\.go, linters: [revive], text: dot-imports}
      # Go cannot break a struct tag, and these hold the text of --help and /openapi.json.
      - {linters: [lll], source: '[` ](help|doc|enum):"'}
formatters:
  enable: [gofmt]
