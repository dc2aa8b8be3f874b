# Long polls kept writes from a primary

- **Found by** a model tester, by reading; reproduced by the reviewer of the leads.
- **Symptom.** With 17,500 long polls of one feed on each of three nodes, 21 of 60 token requests got 429.
- **Cause.** Every node forwards its polls to the primary, where they shared 50,000 permits with all other requests.
- **Fix.** Other requests have 20,000 permits of their own. The same run then refused none of the 60.
- **Cost.** A node's replicas can hold 70,000 requests, but only 20,000 that are not long polls.
- **Test.** `RequestPermitsTest`.
