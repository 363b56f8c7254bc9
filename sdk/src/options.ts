/** The names of the options that every network call accepts. */
export const CALL_OPTIONS = ["timeoutMs", "signal"] as const;

/** Throws TypeError if options has a value that is not among names, so that no option is silently ignored. */
export function checkOptions<T extends object>(options: T, names: readonly (keyof T & string)[]): void {
  for (const [name, value] of Object.entries(options)) {
    if (value !== undefined && !(names as readonly string[]).includes(name))
      throw new TypeError(`this call has no option ${name}, expected ${names.join(", ")}`);
  }
}
