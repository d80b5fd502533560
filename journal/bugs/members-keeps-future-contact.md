# A clock that was once ahead froze the member list

The fleet tester, a model, found it. A contact that was recorded with a clock a year ahead outranked every later report.

A time over a minute in the future is now replaced by the member's own time of that contact, or else by the present. `TestContactOfAClockThatWasAheadIsCorrected` shows it. A clock that is set back by mistake now makes contacts look old until each member is heard of again.

**Cost.** Not measured.
