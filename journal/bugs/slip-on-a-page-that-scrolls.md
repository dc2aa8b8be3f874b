# A slipped press was dropped in a picture question

- **Found by** a model tester with emulated touch, at 658x320 and 375x553.
- **Cause.** The picture had a fixed minimum height, so the page overflowed, by as little as 2 px. On a page that can scroll, any slip over 15 px counted as a swipe.
- **Fix.** The picture shrinks until the page fits. An overflow of up to 20 px does not make an open question scroll. Where it must scroll, the buttons pan only vertically, and the SDK keeps a sideways slip inside such an element.
- **Test.** `touch.spec.js`: "a slip answers a picture question" and "on a page that scrolls, a sideways slip inside a choice answers".
- **Cost.** A smaller picture on a small screen. A vertical slip on a page that scrolls is still a swipe, and visibly moves the page.
