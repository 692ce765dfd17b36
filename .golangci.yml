version: "2"
linters:
  default: standard
  enable: [errorlint, misspell, revive, unconvert, usestdlibvars]
  exclusions:
    presets: [std-error-handling]
    rules:
      # The tests of control's packages read as transcripts in the words of controltest.
      - {path: internal/control/.*_test\.go, linters: [revive], text: dot-imports}
formatters:
  enable: [gofmt]
