# A server with a fast clock releases every pin

**Found by** the operator tester, a model.

**Cause.** Each server compared its wall clock with every pin's expiry.

**Fix.** Only a pin's signer does. Every server also releases a pin that it has held for 30 days of its retention clock, which bounds a pin that a fast clock has made.

**Open.** A signer whose clock jumps ahead still releases its own pins. Without that rule, a pin on an only server that is off at night would last for months.

**Test.** `TestPinExpiresOnlyByItsSignersClockOrByElapsedTime`.
