# One peer delayed the report of a batch that nobody has

- **Found by** the model that made that report independent of one peer's data, by calculation.
- **Symptom.** The report needs 20 passes over the peers. A faulty peer that kept sending other data extended its timeout by a minute in each.
- **Fix.** One source's data extends the timeouts for one batch by a minute in total. Its late response is still accepted.
- **Test.** `TestDataFromOnePeerExtendsOnlyOnePass`. The passes take under 2 minutes, and took over 20 (virtual time).
- **Cost** (estimated). If the only holder needs over a minute for one batch, it is asked again in every pass, and the node reports a halt until the batch arrives.
