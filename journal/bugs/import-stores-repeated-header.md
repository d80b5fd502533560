# An import stored a repeated header as a row

**Found by** the workflows tester, a model, as a lead.

**Symptom.** Two joined CSV files for a table of text columns gave a patient named "name".

**Cause.** Each line below the first header was data.

**Fix.** A row that equals a header of three or more columns is refused. With fewer, such as `key,value`, it can well be data. Nothing marks a "Total" line, which stays a row if its values fit.

**Test.** `TestRefusesARepeatedHeader`.
