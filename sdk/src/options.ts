/** The names of the options that every network call accepts. */
export const CALL_OPTIONS = ["timeoutMs", "signal"] as const;

/**
 * Throws TypeError if options has a value that is not among names or is null, so that no option is silently ignored.
 * Only undefined selects a default, because null is what a missing database value becomes.
 */
export function checkOptions<T extends object>(options: T, names: readonly (keyof T & string)[]): void {
  const type = Object.prototype.toString.call(options);
  if (type !== "[object Object]") throw new TypeError(`the options are ${type}, expected an object`);
  for (const [name, value] of Object.entries(options)) {
    if (value !== undefined && !(names as readonly string[]).includes(name))
      throw new TypeError(`this call has no option ${name}, expected ${names.join(", ")}`);
    if (value === null) throw new TypeError(`option ${name} is null, expected a value, or undefined for the default`);
  }
}
