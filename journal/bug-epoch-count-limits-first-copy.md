# A cluster with over 1,048,576 epochs cannot admit a node (open)

The sync tester, a model, noted it as a lead from reading the code; it was not run. Every restart and every transaction above 512 rows starts an epoch, whose record is permanent. A link refuses a list of more than 2^20 epochs, and a first copy names them all. 640 nodes that each start one a day would reach that in four and a half years.

It is not fixed. Raising the limit only postpones it, since the lists must fit one message. A fix needs a comparison that sends an empty peer no ancestry, requests in several messages, and a way to retire old epochs. docs/limits.md states the limit.
