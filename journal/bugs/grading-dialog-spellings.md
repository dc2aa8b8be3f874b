# The grading dialog named the wrong winner

- **Found by** a model tester of the pages: an unticked "ano" won against a ticked "año", and a regrade dropped `km2` from the key `km²|km2`.
- **Cause.** The dialog grouped spellings by its own approximation of the server's folding, and sent one text for each group.
- **Fix.** It groups only by case and spaces. Players whose unticked spelling the server might equate with a correct one go into `incorrect_players`. That test needs only to be coarser than the folding, so the page holds no copy of it.
- **Rejected.** `exact` grading would miss late answers in other spellings, and put every player's spelling on the screens.
- **Test.** `grading-options.test.js` and `host-dialogs.spec.js`.
- **Cost.** The host ticks "Sao Paulo" and "São Paulo" separately.

**A regression.** A model tester found that the dialog listed every player who typed "5" beside a ticked "-5", and so exceeded the limit of 1,000.
Two texts of printable ASCII are now known to differ. Test: `grading-options.test.js`.
