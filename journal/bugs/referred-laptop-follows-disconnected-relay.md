# A referred laptop followed one that had no server

The fleet tester, a model, found it. A laptop checked only its link to the laptop that it was referred to. When that one lost its server, nothing said so for five minutes.

A laptop of a site now says in RelayStatus whether it has a path to a server, and the others return to a server when it has none. `TestReferredLaptopLeavesOneThatHasNoServer` shows it. It costs a message at each change.
