# A member that joined again still counted as the copy of earlier commits

**Found by** the `record` tester, a model. Only a full laptop had confirmed 20 commits. It joined again, empty and scoped, and the server's `Only here` omitted all of them.
A server that was invited again without a revocation did the same to a laptop that never met its replacement.

**Cause.** Only a revocation, or a loss that the member itself reported, withdrew confirmations.

**Fix.** Each further enrolment of a name ends its confirmations of commits and lazy values, and voids its last contact until the next one. A collection and a bundle first wait for that withdrawal, which was asynchronous.
The withdrawal no longer discards the answers on an open link to the replacement.

Another tester then applied the lost server's last bundle, which confirmed everything again. A bundle now confirms nothing if its writer's name has a later enrolment, by the clocks of those settings.

**Cost.** A member that only replaced its `identity` file is asked again too. After the upgrade, so is each one that had ever joined twice.

**Tests.** `TestLateBundleOfAReplacedServerConfirmsNothing`, `TestConfirmationsEndWhenTheirServerJoinsAgain`, `TestConfirmationsEndWhenALaptopBecomesScoped`, `TestCollectionKeepsCommitsWhoseConfirmationIsWithdrawnJustBefore`.
