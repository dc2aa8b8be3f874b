# A restored ruling could never be released

- **Found by** a model's independent check of restores.
- **Symptom.** After the restore of a shard with more than one page, the release of an `on_release` ruling got 503 `ruling_withheld` for good.
- **Cause.** A restore imports pages in reverse key order, so the key that lists a withheld question precedes the question's body. The list was loaded with that key, and so lacked who releases the ruling.
  Every test had one page. A primary that took over during the import would also have released the ruling at once, and a restarted replica would have applied later records differently.
- **Fix.** The list stays empty during an import, also after a restart, and is loaded with the last page. No other heap state depends on two imported values.
- **Test.** `ShardPagesTest` imports one value with each page.
