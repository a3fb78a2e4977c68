// Keeps an array sorted by deadline, and elements with one deadline in the order of their insertion.
interface HasDeadline {
  readonly deadlineMillis: number;
}

/** Returns the number of `elements` whose deadline is at most `timeMillis`. */
export function countDueElements(elements: readonly HasDeadline[], timeMillis: number): number {
  let low = 0;
  let high = elements.length;
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (elements[middle].deadlineMillis <= timeMillis) low = middle + 1;
    else high = middle;
  }
  return low;
}

export function insertByDeadline<Element extends HasDeadline>(elements: Element[], element: Element): void {
  elements.splice(countDueElements(elements, element.deadlineMillis), 0, element);
}
