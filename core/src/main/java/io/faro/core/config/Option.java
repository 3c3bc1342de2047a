package io.faro.core.config;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A typed configuration option.
 *
 * @param key lower case
 * @param parser throws {@link IllegalArgumentException} for an invalid value; see {@link Values}
 * @param defaultValue the default as a user would write it, or null if there is none
 * @param description Markdown for the generated reference
 */
public record Option<T>(
    String key, Function<String, T> parser, @Nullable String defaultValue, String description) {}
