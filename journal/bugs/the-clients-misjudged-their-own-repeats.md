# The clients misjudged their own waits and repeats

**Found by** independent testers (models), in both the Go and the Python client.

| how it showed | cause | fix | test |
|---|---|---|---|
| `wait_job` with no timeout said that no controller answered. | The client did not allow for the default wait of 20 s. | It does. | `TestTheDefaultWaitForAJobIsNoOutage` |
| A new curtailment "had been given already". | The answer to the client's second copy came first. | An answer that says `duplicate` waits up to a second for the other copies. | `TestACallIsNoDuplicateOfItsOwnFirstAttempt` |
| A meter's reading was dated 8 s late after an outage. | Each copy had the first `age_s`. | Each copy adds the time since the call began. | `TestAReadingThatIsSentAgainHasAged` |

My first fix aged reports of sources too, which broke them: a ticket is tied to the bytes of its request. Their stamp dates them already.

I also thought of giving a curtailment's first copy longer to itself. But a frozen controller would then delay the one order that is most urgent. If the first copy's answer is lost altogether, the call is still called a duplicate, and its key had indeed been used.

**Cost.** A true duplicate's answer can take a second longer beside a frozen controller.

`python/tests/test_answers.py` has the same three tests.
