# The error for a malformed request quoted all of it

An independent model tester of the API sent an unknown JSON field name of 4 MiB, and got an error of 56 MB from a node that then exceeded `memory_limit`.

**Cause.** The parser's error quotes its input, a stream repeats the text in two more encodings, and no budget covers errors.

**Fix.** The codecs' errors, and the message of every failed call, end after 4 KiB.

**Test.** `TestInvalidStreamRequestGetsAShortAndFinalError`. **Cost.** None.
