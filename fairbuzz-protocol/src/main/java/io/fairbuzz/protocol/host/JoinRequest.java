package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/join}.
 *
 * @param deviceKey a secret of 16 to 128 random characters, which the device keeps
 * @param name null to get only the player that this device has joined as
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record JoinRequest(
        String code, String deviceKey, @Nullable String name) {}
