# A bundle from before a sync withdrew that sync's confirmations

The sync tester, a model, found it; withdrawing the confirmations of lost commits caused it. A bundle's time was compared only with other bundles, so `status` showed commits as `Only here` that its writer had since received by link.

A node now stores the time of its last link to each member, under the local key `peer/link-time/`. A bundle that is older and brings no commit withdraws nothing. `TestBundleFromBeforeALinkWithdrawsNoConfirmation` shows it. The bundle's vector still replaces the contact's, so that the next bundle fits a restored writer whatever its clock says; a later withdrawal for another reason can therefore count too many commits as unconfirmed until the next sync. The cost of the added key was not measured.
