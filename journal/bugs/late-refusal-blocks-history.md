# A late refusal kept history pending

The sync tester, a model, found it; sending the history that precedes a peer's own gap caused it. The refusal of the rest follows those commits, so the message that the gap had closed could overtake it. The receiver then waited for that message forever, and `meshdb sync` exited 0 without the history.

A refusal now blocks further requests only if no `PendingHistory` has arrived since the request. `TestHistoryIsRequestedAgainAfterAnOutdatedRefusal` shows it. It costs at most one request for each such message.
