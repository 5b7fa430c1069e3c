version: "2"
run:
  build-tags: [integration]
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, intrange, misspell, nilerr, unconvert, usestdlibvars]
  exclusions:
    presets: [std-error-handling]
    rules:
      # Released data folders hold S2, which its successor does not write.
      - {linters: [staticcheck], path: internal/model/state/, text: 'SA1019: .*s2.Encode'}
formatters:
  enable: [gofmt]
