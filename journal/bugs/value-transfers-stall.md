# Two stalls of lazy values

**Found by** the values tester, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two servers read a photo while its laptop slept, and both queries hung until their link was replaced. | Each answered the other's request by joining its own download, which was its request to the other. | A server's request joins a download from a server only if that one has said that it holds the value. Otherwise it is refused. | `TestServerDoesNotMakeAServerWaitForItsOwnRequest` |
| After one refusal, from `EMFILE` on the writer, the server never asked again on that link. | A refusal deleted the knowledge that the peer held the value. | The request repeats after 1 s, doubling to 5 minutes. | `TestServerRequestsARefusedValueAgain` |
