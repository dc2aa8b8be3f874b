package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * A Raft request or response for one group. Its wire format is the message's code, the group ID and the message, all in
 * Protocol Buffers encoding.
 */
public record RaftRpc(String groupId, Message message) {
    /** A message's code is its index, so this list may only grow at its end. */
    private static final List<Parser<? extends Message>> PARSERS = List.of(
            AppendEntriesRequest.parser(),
            AppendEntriesResponse.parser(),
            ReadIndexRequest.parser(),
            ReadIndexResponse.parser(),
            RequestVoteRequest.parser(),
            RequestVoteResponse.parser(),
            TimeoutNowRequest.parser(),
            TimeoutNowResponse.parser(),
            InstallSnapshotRequest.parser(),
            InstallSnapshotResponse.parser(),
            GetFileRequest.parser(),
            GetFileResponse.parser(),
            ErrorResponse.parser());

    public static RaftRpc decode(byte[] payload) {
        try {
            CodedInputStream input = CodedInputStream.newInstance(payload);
            Parser<? extends Message> parser = PARSERS.get(input.readRawByte());
            return new RaftRpc(input.readString(), parser.parseFrom(input));
        } catch (IOException e) {
            throw new UncheckedIOException("malformed Raft message of byteCount=" + payload.length, e);
        }
    }

    /** Returns the term that the receiver of {@code message} may adopt, or 0. */
    static long getTerm(Message message) {
        return switch (message) {
            case AppendEntriesRequest request -> request.getTerm();
            case AppendEntriesResponse response -> response.getTerm();
            case RequestVoteRequest request -> request.getTerm();
            case RequestVoteResponse response -> response.getTerm();
            case TimeoutNowRequest request -> request.getTerm();
            case TimeoutNowResponse response -> response.getTerm();
            case InstallSnapshotRequest request -> request.getTerm();
            case InstallSnapshotResponse response -> response.getTerm();
            default -> 0;
        };
    }

    static ErrorResponse createError(RaftError error, String description) {
        return ErrorResponse.newBuilder()
                .setErrorCode(error.getNumber())
                .setErrorMsg(description)
                .build();
    }

    public byte[] encode() {
        byte[] payload = new byte[1 + CodedOutputStream.computeStringSizeNoTag(groupId) + message.getSerializedSize()];
        CodedOutputStream output = CodedOutputStream.newInstance(payload);
        try {
            output.writeRawByte(PARSERS.indexOf(message.getParserForType()));
            output.writeStringNoTag(groupId);
            message.writeTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return payload;
    }
}
