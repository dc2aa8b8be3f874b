export const CAPITAL_QUESTION = {
  prompt: { text: 'What is the capital of Australia?', choices: ['Sydney', 'Canberra', 'Melbourne', 'Perth'] },
  correct_choices: ['Canberra'],
};

/** Needs scrolling on a phone. */
export const LONG_QUESTION = {
  prompt: {
    text: 'A train leaves the station at noon, and a second one follows it an hour later. '.repeat(8).trim(),
    choices: ['One', 'Two', 'Three', 'Four', 'Five', 'Six', 'Seven', 'Eight'],
  },
  correct_choices: ['Eight'],
};
