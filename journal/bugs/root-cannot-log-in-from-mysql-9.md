# `root` could not log in from MySQL 9's client library

The workflows tester, a model, got error 2059. `root` had only `mysql_native_password`, which that library no longer contains.

`root` now also accepts `caching_sha2_password`. The node knows the token, so it checks the first response itself, and the client needs neither TLS nor the RSA key.
`TestRootLogsInWithoutNativePlugin` in internal/sql/engine shows it. The client of MySQL 9.7.1, without its plugin directory, failed before and logs in now.
