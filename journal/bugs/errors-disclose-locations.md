# A gateway's errors disclosed the location of its archive

**Found by** a model tester.

**Cause.** `ConvertError` forwarded the text of every error, including those of stores and archives.

**Fix.** Such errors reach a client as a fixed sentence, and the log gets a cause every 10 s at most. An interceptor covers the handlers that omit the conversion.
The first version also hid the name of a damaged object, which `TestArchiveReplacesLocalHistory` caught. That name reveals no location, so clients still get it.
Removing URLs and paths from the text was rejected, because it needs a pattern for each library's messages.
