# After `separate`, a transfer of the whole collision opens the remaining patient

**Found by** a survey of `TestPromisesHoldUnderFaults`, seed 6580.

**Cause.** A server changed the clinic of a collision of two clinics' patients. That opens neither, since it can mean either. Once one was separated, the write counted as a transfer of the other, although its conflict was still open.
The separation's reserve copy of a clinic counted as a reference too.

**Fix.** Such a write opens nothing until its conflict is resolved, and a hidden reserve copy is no reference.

**Test.** That seed.
