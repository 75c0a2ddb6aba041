# Sound OpenADR events were refused

Independent testers (models) found that an event with a line break in its name was refused for its "reason", and that the Python client could give no event at all.

**Cause.** The name was copied into the reason as it was. The client gave every order a key, which an event may not have.

**Fix.** The name is made one line and cut to length, and an id that could not be stored is hashed. The client gives an event no key.

**Tests.** `TestAnEventsFreeTextsNeverHaveItRefused` and `python/tests/live_client.py`.
