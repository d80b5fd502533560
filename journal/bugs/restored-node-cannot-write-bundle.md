# A restored site could not write the bundle that repairs it

The sync tester, a model, found it. An out-of-order bundle put the site in the lost-commits state and asked for a bundle in return, which the API refused in that state.

Writing a bundle now needs only an open store, as a sync over a link does. `TestRestoredNodeRecoversByBundlesAlone` shows it.

**Cost.** Not measured.
