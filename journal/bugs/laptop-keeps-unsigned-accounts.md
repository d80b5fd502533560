# A laptop kept its accounts of format 1 if the administrators had none

An operator tester, a model, noted it, and it repeated on running nodes. A member uses its unsigned accounts until a signed record arrives, and an administrator without accounts signed nothing.

An administrator whose store began in format 1 now signs an empty record before its first transfer, unless it holds one already.
`TestAccountsOfALaptopEndIfTheAdministratorInheritedNone` shows it. The cost is at most one commit for each administrator.
