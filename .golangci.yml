version: "2"
run:
  build-tags: [gms_pure_go]
  allow-parallel-runners: true
linters:
  default: standard
  enable: [errorlint, misspell, unconvert, copyloopvar, nilerr, forbidigo]
  settings:
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^pebble\.(Sync|WriteOptions)$
          msg: Pebble's syncs do not reach the disk; use kv.DB.CommitDurably or SyncLog
        - pattern: ^(pebble\.Batch\.Commit|(pebble|kv)\.DB\.(Apply.*|Set|Merge|Delete.*|SingleDelete|RangeKey.*|Ingest.*|Excise))$
          msg: the write would bypass the lookup caches; use kv.DB.CommitBatch or kv.Ingestion
        - pattern: ^store\.Store\.GetDatabase$
          msg: outside tests, use a method of store.Store, or store.Ingest
  exclusions:
    presets: [std-error-handling]
    rules:
      - { path: _test\.go|^experiments/, linters: [forbidigo] }
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
