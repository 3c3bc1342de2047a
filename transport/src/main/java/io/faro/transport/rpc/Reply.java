package io.faro.transport.rpc;

import io.netty.buffer.ByteBuf;

/** A response and its contiguous payload, possibly empty, which the receiver must release. */
public record Reply<R>(R response, ByteBuf payload) {}
