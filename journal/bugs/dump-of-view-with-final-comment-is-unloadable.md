# A final comment in a view made a dump unloadable

The clients tester, a model, found it. The dump's `*/;` landed inside the view's last `--` comment.

A definition now ends at its last token, when it is stored and when it is read.

`TestShownViewCreatesTheSameView` shows it. No cost was measured.
