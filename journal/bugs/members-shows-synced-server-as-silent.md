# The member list showed a synced server as silent

The fleet tester, a model, found it. Laptops never reported their links with servers, so a laptop that synced through another knew nothing of them.

In a cluster of up to 64 members, which is where laptops receive reports, they now report servers too. `TestServerWhoseContactsAreLaptopsIsListedAsCurrent` shows it. That up to doubles the reports of such a cluster; the traffic was not measured.
