# Clients accepted URLs that they could not use, and printed their passwords

**Found by** a model tester.

**Cause.** Both clients appended the method's path to the text of the URL, and put that text into errors and statuses.

**Fix.** Each client parses a URL once, and adds its credentials and query only in the transport, so that no library's error has them. Rejecting such URLs would have been shorter,
but proxies use both for access control, and credentials already worked in Go. A custom `createTransport` of the SDK still gets the original text.
