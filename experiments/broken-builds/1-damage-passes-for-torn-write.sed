# internal/storage/damage/recovery.go
# Flags: --faults damage
# A damaged write-ahead log is truncated without a report.
s/p.setLoss(file, result, EffectRolledBack)/p.addRewrite(watermarkFileName, nil, "")/
