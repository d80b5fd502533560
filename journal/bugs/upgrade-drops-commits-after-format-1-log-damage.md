# Damage to a format 1 log dropped later commits silently

The operator tester, a model, found it on running nodes. One bad record lost its commit and four intact ones, and `verify` found nothing.

**Cause.** Format 1 has no watermark, and the synced offsets in Pebble's chunks lag further as the log grows. So the damage passed for a torn write.

**Fix.** Without a watermark, an invalid chunk is damage if another commit or the trailer of a clean stop follows it.

**Test.** `TestDamageBeforeLaterWritesIsALossWithoutAWatermark`.

**Cost.** A disk that reordered several writes at a power cut under format 1 now needs a `repair`. Damage to the last commit before a crash still cannot be told from a torn write.
