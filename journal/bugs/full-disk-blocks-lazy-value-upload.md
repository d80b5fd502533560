# A laptop below its reserve uploaded no lazy values

**Found by** the durability tester, a model.

**Symptom.** It sent its commits and none of its photos, as long as the server had a commit for it.

**Cause.** A link that cannot receive ended once its commits were confirmed.

**Fix.** It also stays open while a server fetches unconfirmed values.

**Test.** `TestLaptopWithAFullDiskUploadsItsLazyValues`.

**Cost.** Such a sync reports the full disk up to 5 s later if the server does not fetch a value.
