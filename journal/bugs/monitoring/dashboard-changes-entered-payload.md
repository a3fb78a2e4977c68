# The dashboard changed the payload of a correction or signal

Found by an independent tester (a model). Line breaks became spaces, and Base64, in which the page shows a binary payload, was sent as text.

**Cause.** The payload had an input of one line, and no choice of encoding.

**Fix.** A text area with a choice. A correction that could be Base64 is not sent until the operator has chosen. A refused correction keeps its input, and the notice says if the payload and its idempotency key are unchanged.

**Limit.** A text area has only LF as a line break, which the dialog says.

**Test.** The browser test "corrects a payload to exactly the entered lines or bytes…".
